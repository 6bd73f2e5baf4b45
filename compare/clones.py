#!/usr/bin/env python3
"""Clones of one image against a plain volume: room, time to create, reads, and a boot storm.

It starts its nodes with `baton up`, and needs fio with its nbd engine.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

MIB = 1 << 20
HOSTS = 8
CPUS = sorted(os.sched_getaffinity(0))
READS = {
    "4 KiB, one at a time": "rw=randread bs=4k iodepth=1",
    "4 KiB, 32 at a time": "rw=randread bs=4k iodepth=32",
    "1 MiB, 8 at a time": "rw=read bs=1m iodepth=8",
}


class Cluster:
    def __init__(self, folder: Path) -> None:
        deadline = time.monotonic() + 60
        while not (folder / "cluster.json").exists() and time.monotonic() < deadline:
            time.sleep(0.1)
        self.manifest = json.loads((folder / "cluster.json").read_text())

    def call(self, path: str, body: object = None) -> Any:
        request = urllib.request.Request(
            f"{self.manifest['api']}/v1/{path}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.manifest['token']}", "Content-Type": "application/json"},
        )
        while True:
            try:
                with urllib.request.urlopen(request) as answer:
                    return json.load(answer)
            except urllib.error.HTTPError as error:
                if error.code not in (429, 503):
                    raise
                time.sleep(0.05)

    def attach(self, volume: str, host: int) -> str:
        vm = {"name": volume, "host": f"h{host}", "volumes": [volume]}
        return str(self.call("attachments", vm)["exports"][volume])

    def used_bytes(self) -> int:
        time.sleep(3)  # for the nodes' reports
        return sum(node["used_bytes"] for node in self.call("status")["nodes"])

    def clone(self, snapshot: str, count: int) -> list[str]:
        self.call("snapshots", {"name": snapshot, "volumes": ["image"]})
        names, began = [f"{snapshot}-{nth}" for nth in range(count)], time.monotonic()
        origin = {"snapshot": snapshot, "volume": "image"}
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda it: self.call("volumes", {"name": it, "from": origin}), names))
        made = time.monotonic() - began
        for name in names:
            while self.call(f"volumes/{name}")["filling"]:
                time.sleep(0.1)
        print(f"{count} clones: made in {made:.1f} s, full after {time.monotonic() - began:.1f} s")
        return names


def keep_apart(cluster: Cluster, cores_per_node: int) -> tuple[list[int], list[int]]:
    """Gives each node CPUs of its own, as on separate machines. Returns the bystander's and the storm's."""
    free = CPUS.copy()
    bystanders = [free.pop()]
    for process in sorted(cluster.manifest["processes"], key=lambda it: it["role"] != "node"):
        cpus = bystanders if process["name"] == "h1" else free
        if process["role"] == "node":
            cpus, free = free[:cores_per_node], free[cores_per_node:]
        if not free:
            raise SystemExit("--apart needs two more CPUs than the nodes have cores")
        for thread in Path(f"/proc/{process['pid']}/task").iterdir():
            # The kernel's workers may refuse, or have ended.
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(thread.name), cpus)
    return bystanders, free


def start_fio(
    options: str, uris: list[str], size_mib: int, seconds: int, cpus: list[int] = CPUS
) -> subprocess.Popen[str]:
    common = f"ioengine=nbd thread group_reporting time_based runtime={seconds} size={size_mib}m"
    flags = [f"--{it}" for it in f"{common} {options}".split()]
    jobs = [it for uri in uris for it in ("--name=vm", f"--uri={uri}")]
    command = ["taskset", "--cpu-list", ",".join(map(str, cpus)), "fio", "--output-format=json", *flags, *jobs]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def result(fio: subprocess.Popen[str], direction: str) -> Any:
    output = fio.communicate()[0]
    if fio.returncode:
        raise SystemExit("fio has failed")
    return json.loads(output[output.index("{") :])["jobs"][0][direction]


def compare_reads(uris: dict[str, str], size_mib: int) -> None:
    for what, options in READS.items():
        rates: dict[str, list[int]] = {name: [] for name in uris}
        for name in [*uris] * 3:
            rates[name].append(round(result(start_fio(options, [uris[name]], size_mib, 1), "read")["iops"]))
        print(f"reads a second of {what}: {rates}")


def storm(cluster: Cluster, clones: list[str], arguments: argparse.Namespace) -> None:
    with ThreadPoolExecutor(16) as pool:
        hosts = [2 + nth % (HOSTS - 1) for nth in range(len(clones))]
        uris = list(pool.map(cluster.attach, clones, hosts))
    cluster.call("volumes", {"name": "bystander", "size_bytes": 16 * MIB})
    bystander = [cluster.attach("bystander", 1)]
    result(start_fio("rw=write bs=1m", bystander, 16, 1), "write")
    its_cpus, storms_cpus = keep_apart(cluster, arguments.cores_per_node) if arguments.apart else (CPUS, CPUS)

    def write_p99_us() -> int:
        writes = result(start_fio("rw=randwrite bs=4k rate_iops=500", bystander, 16, 5, its_cpus), "write")
        return int(writes["clat_ns"]["percentile"]["99.000000"] // 1000)

    for rate in arguments.rates:
        calm = write_p99_us()
        options = f"rw=read bs=128k rate={rate} rate_process=poisson"
        readers = [start_fio(options, uris[nth::4], arguments.image_mib, 10, storms_cpus) for nth in range(4)]
        time.sleep(4)
        stormy = write_p99_us()
        read = sum(result(it, "read")["bw_bytes"] for it in readers) // MIB
        print(f"a storm of {read} MiB/s: a bystander's write p99 is {stormy} us, and {calm} in the calm")


def measure(cluster: Cluster, arguments: argparse.Namespace, image: Path) -> None:
    size_mib = arguments.image_mib
    image.write_bytes(os.urandom(size_mib * MIB))
    cluster.call("volumes", {"name": "image", "size_bytes": size_mib * MIB})
    plain = cluster.attach("image", 1)
    subprocess.run(["qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, plain], check=True)

    before = cluster.used_bytes()
    clone = cluster.attach(cluster.clone("few", 100)[0], 1)
    taken = (cluster.used_bytes() - before) / MIB
    print(f"they take {taken:.0f} MiB, {taken / (300 * size_mib):.1%} of full copies' room")
    subprocess.run(["qemu-img", "compare", "-q", "-f", "raw", "-F", "raw", image, clone], check=True)
    compare_reads({"plain": plain, "clone": clone}, size_mib)
    storm(cluster, cluster.clone("many", arguments.clones), arguments)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("baton", help="the binary")
    parser.add_argument("--dir", default="/dev/shm")
    parser.add_argument("--image-mib", type=int, default=64)
    parser.add_argument("--clones", type=int, default=1000)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--apart", action="store_true", help="keep the storm off the others' CPUs")
    parser.add_argument("--cores-per-node", type=int, default=2)
    parser.add_argument("--rates", nargs="*", default=["512k", "2m", "0"], help="of each clone; 0 is no limit")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.dir) as scratch:
        folder = Path(scratch, "cluster")
        shape = [f"--nodes={arguments.nodes}", f"--cores-per-node={arguments.cores_per_node}"]
        command = [arguments.baton, "up", f"--dir={folder}", f"--hosts={HOSTS}", *shape]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as up:
            try:
                measure(Cluster(folder), arguments, Path(scratch, "image.raw"))
            finally:
                up.terminate()


if __name__ == "__main__":
    main()
