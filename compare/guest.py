#!/usr/bin/python3
"""Times one disk from inside a Linux guest, by each front end in turns.

The guest runs this machine's fio, on the kernel that `scripts/setup.sh compare` unpacks. An
emulated guest's own CPUs may be the limit, so a disk that does nothing is timed too.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from systems import post, running

KERNEL = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "baton/guest-kernel")
# In the order in which they must be loaded.
MODULES = "_ring", "", "_pci_legacy_dev", "_pci_modern_dev", "_pci", "_blk"
NOTHING = "-blockdev null-co,node-name=null,size=1073741824 -device virtio-blk-pci,drive=null"
INIT = """#!/bin/busybox sh
/bin/busybox mount -t devtmpfs none /dev
for module in /*.ko; do /bin/busybox insmod $module; done
fio="/usr/bin/fio --name=job --filename=/dev/vda --size=256m --direct=1 --ioengine=libaio --thread"
$fio --rw=write --bs=1m --iodepth=4 --output=/dev/null
for rw in randwrite randread; do
    $fio --rw=$rw --bs=4k --numjobs={cpus} --iodepth=32 --iodepth_batch=8 \\
        --iodepth_batch_complete_max=32 --norandommap --gtod_reduce=1 --group_reporting \\
        --time_based --ramp_time=1 --runtime={seconds} --output-format=json
done >/dev/console
/bin/busybox poweroff -f
"""


def pack_initrd(root: Path, init: str) -> Path:
    libraries = re.findall(r"(/\S+) \(0x", subprocess.check_output(["ldd", "/usr/bin/fio"], text=True))
    for file in ["/bin/busybox", "/usr/bin/fio", *libraries]:
        copy = root / file.lstrip("/")
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(file, copy)
    for rank, module in enumerate(MODULES):
        shutil.copy(KERNEL / f"virtio{module}.ko", root / f"{rank}.ko")
    (root / "dev").mkdir()
    (root / "init").write_text(init)
    (root / "init").chmod(0o755)
    pack = "find . | busybox cpio -o -H newc >../initrd"
    subprocess.run(pack, shell=True, cwd=root, check=True, stderr=subprocess.DEVNULL)
    return root.parent / "initrd"


def boot(initrd: Path, disk: str, options: argparse.Namespace) -> tuple[float, float]:
    """Returns the writes and the reads a second."""
    command = f"""qemu-system-x86_64 -accel {options.accel} -cpu max -smp {options.cpus} -m 1G
        -object memory-backend-memfd,id=ram,size=1G,share=on -machine memory-backend=ram
        -nodefaults -display none -serial stdio -no-reboot -kernel {KERNEL}/vmlinuz
        -initrd {initrd} {disk}""".split()
    command += ["-append", "console=ttyS0 quiet panic=-1 no_timer_check"]
    said = subprocess.check_output(command, stdin=subprocess.DEVNULL, text=True)
    # Each of the two reports has reads, writes and trims.
    figures = re.findall(r'"iops" : ([\d.]+)', said)
    if len(figures) != 6:
        raise RuntimeError(f"the guest failed:\n{said}")
    return float(figures[1]), float(figures[3])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--baton", default="target/release/baton", help="the binary")
    add("--dir", default="/var/tmp", help="where the nodes keep their data")
    add("--accel", default="tcg", help="QEMU's accelerator")
    add("--cpus", type=int, default=8, help="the guest's; each keeps 32 requests in flight")
    add("--rounds", type=int, default=3, help="turns for each front end")
    add("--seconds", type=int, default=3, help="the timed part of each job")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.dir) as name:
        folder = Path(name, "cluster")
        initrd = pack_initrd(Path(name, "root"), INIT.format(**vars(options)))
        up = [options.baton, "up", "--dir", folder, "--nodes", "3", "--cores-per-node", "2"]
        with running([*up, "--hosts", "1"], until=folder / "cluster.json"):
            cluster, disks = json.loads((folder / "cluster.json").read_text()), {"nothing": NOTHING}
            env = os.environ | {"BATON_API": cluster["api"], "BATON_TOKEN": cluster["token"]}
            for end in ("nbd", "vhost-user-blk"):
                post(cluster, "volumes", name=end, size_bytes=1 << 30)
                post(cluster, "attachments", name=end, host="h1", volumes=[end], front_end=end)
                show = [options.baton, "attachment", "show", end, "--only", "qemu"]
                disks[end] = subprocess.check_output(show, env=env, text=True)
            for _ in range(options.rounds):
                for end, disk in disks.items():
                    writes, reads = boot(initrd, disk, options)
                    print(f"{end:<15}{writes:>8,.0f} writes{reads:>9,.0f} reads", flush=True)


if __name__ == "__main__":
    main()
