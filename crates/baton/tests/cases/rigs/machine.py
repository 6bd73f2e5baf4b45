"""A Baton cluster whose host agents run in emulated machines, and so have real nbd devices.

$BATON is the binary. $GUEST_KERNEL is a folder with Debian's cloud vmlinuz and the modules in MODULES.
Without it, they are unpacked from Debian's package.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

HERE = Path(__file__).resolve().parent
MODULES = (
    "virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci failover net_failover dimlib "
    "virtio_net loop crc32c-intel libcrc32c xfs dm-mod dm-crypt ecb gf128mul xts af_alg algif_skcipher overlay nbd"
).split()
PROGRAMS = [
    "/usr/sbin/mkfs.ext4",
    "/usr/sbin/mkfs.xfs",
    "/usr/sbin/resize2fs",
    "/usr/sbin/xfs_growfs",
    "/usr/sbin/losetup",
    "/usr/bin/mount",
    "/usr/bin/umount",
    "/usr/bin/curl",
    "/usr/bin/unshare",
    "/usr/bin/sync",
    "/usr/sbin/e2fsck",
    "/usr/sbin/blkdiscard",
]
CONTROL = sys.argv[1:2] == ["control"]
BATON = os.path.realpath(os.environ.get("BATON", "target/release/baton"))


def enter(kernel="6.1"):
    """Runs the script again in namespaces of its own, and returns its scratch folder there."""
    if "SCRATCH" not in os.environ:
        with tempfile.TemporaryDirectory(prefix="csi-case.", dir="/dev/shm") as scratch:
            env = {k: v for k, v in os.environ.items() if "proxy" not in k.lower()}
            env.update(
                SCRATCH=scratch,
                BATON=BATON,
                LIBVIRT_DEFAULT_URI="qemu:///system?socket=/nonexistent",
                GUEST_KERNEL=str(os.environ.get("GUEST_KERNEL") or fetch_kernel(Path(scratch), kernel)),
            )
            code = subprocess.run(
                [
                    "unshare",
                    "--net",
                    "--pid",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    sys.executable,
                    "-B",
                    "-u",
                    *sys.argv,
                ],
                env=env,
            ).returncode
        sys.exit(code)
    sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(99))
    sh("ip link set lo up")
    return Path(os.environ["SCRATCH"])


def fetch_kernel(scratch, version):
    folder = scratch / "kernel"
    folder.mkdir()
    series = "linux-image-cloud-amd64" if version == "6.1" else f"linux-image-{version}-cloud-amd64"
    sh(f"""cd {folder}; apt-get -qq -o APT::Sandbox::User=root download \
        $(LC_ALL=C apt-cache depends {series} | awk '/Depends:/ {{ print $2 }}')
        dpkg-deb -x *.deb all; cp all/boot/vmlinuz-* vmlinuz
        for it in {" ".join(MODULES)}; do find all -name "$it.ko*" -exec cp -t . {{}} +; done
        find . -maxdepth 1 -name '*.xz' -exec unxz {{}} +; rm -r all *.deb""")
    return folder


def sh(command):
    return subprocess.run(["bash", "-ec", command], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def until(condition, what, limit=120):
    end = time.monotonic() + limit
    while not (found := condition()):
        assert time.monotonic() < end, f"set-up failed: waited in vain until {what}"
        time.sleep(0.1)
    return found


def wrong(text):
    print(f"WRONG: {text}", flush=True)
    os._exit(1)


class Cluster:
    def __init__(self, scratch, *flags):
        self.scratch, self.dir = scratch, scratch / "c"
        log = open(scratch / "up.log", "w")
        subprocess.Popen([BATON, "up", "--dir", self.dir, *(flags or ["--capacity", "2G"])], stdout=log, stderr=log)
        until((self.dir / "cluster.json").exists, "the cluster was up")
        self.info = json.loads((self.dir / "cluster.json").read_text())
        self.of = {it["name"]: it for it in self.info["processes"]}
        os.environ.update(BATON_API=self.info["api"], BATON_TOKEN=self.info["token"])

    def signal(self, name, number=signal.SIGKILL):
        os.kill(self.of[name]["pid"], number)

    def call(self, method, path, body=None):
        headers = {"Authorization": f"Bearer {self.info['token']}", "Content-Type": "application/json"}
        request = urllib.request.Request(
            f"{self.info['api']}/v1/{path}", body and json.dumps(body).encode(), headers, method=method
        )
        try:
            reply = urllib.request.urlopen(request, timeout=30)
        except urllib.error.HTTPError as refusal:
            reply = refusal
        except OSError as error:
            return 503, {"message": str(error)}
        return reply.status, json.loads(reply.read() or "{}")

    def ok(self, method, path, body=None, limit=60):
        end = time.monotonic() + limit
        while (answer := self.call(method, path, body))[0] in (429, 503) and time.monotonic() < end:
            time.sleep(0.2)
        assert answer[0] < 300, f"{method} {path}: {answer}"
        return answer[1]

    def volume(self, name, size):
        return self.ok("POST", "volumes", {"name": name, "size_bytes": size})

    def connect(self, volume, name, vm, host, device=True, **more):
        answer = self.ok(
            "POST",
            f"volumes/{volume}/connections",
            {"name": name, "attachment": vm, "host": host, "device": device, **more},
        )
        return answer["device" if device else "export"]


class Machine:
    """It takes the place of one of the cluster's hosts."""

    def __init__(self, cluster, host, mib=1024, cpus=2, files=(), trees=(), config=""):
        self.cluster, self.host, self.address = cluster, host, cluster.of[host]["address"]
        self.mib, self.cpus, self.console = mib, cpus, cluster.scratch / f"{host}.console"
        cluster.signal(host)
        root, self.kernel = cluster.scratch / f"{host}.root", Path(os.environ["GUEST_KERNEL"])
        for folder in "bin usr/bin dev proc sys tmp run/baton etc var/lib/kubelet/pods".split():
            (root / folder).mkdir(parents=True)
        shutil.copy("/bin/busybox", root / "bin")
        sh(f"strip -o {root}/bin/baton {BATON}")
        programs = [it for it in PROGRAMS if os.path.exists(it)]
        for it in [*programs, *files]:
            shutil.copy(it, root / "usr/bin")
        for source, place in trees:
            sh(
                f"mkdir -p {root}/{place}; tar -C {source} --anchored --exclude=./test "
                f"--exclude=./site-packages --exclude='./config-*' -c . | tar -C {root}/{place} -x"
            )
        linked = " ".join(map(str, [BATON, *programs, *files]))
        sh(f"""for it in $(ldd {linked} $(find {root} -name '*.so') 2>/dev/null |
                grep -o '[[:space:]]/[^ :]*' | grep -v {root} | sort -u); do install -D $it {root}$it; done
            cp {self.kernel}/*.ko {root}; cp -r {cluster.dir}/credentials/{host} {root}/credentials
            cp /etc/mke2fs.conf {root}/etc""")
        (root / "host.toml").write_text(
            f'name = "{host}"\naddress = "{self.address}"\ncontrollers = ["{cluster.of["c1"]["address"]}:7401"]\n'
            f'metrics_port = 7402\ncredentials = "/credentials"\ndata = "/data"\nsockets = '
            f'"/run/baton"\ndevices = true\n{config}\n'
        )
        (root / "init").write_text(f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t devtmpfs none /dev; mount -t proc none /proc; mount -t sysfs none /sys
exec >/dev/console 2>&1
ln -s /proc/mounts /etc/mtab; hostname {host}
for it in {" ".join(MODULES[:-1])}; do [ -e /$it.ko ] && insmod /$it.ko; done
insmod /nbd.ko max_part=0
echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet
ip link set lo up; ip addr del 127.0.0.1/8 dev lo; ip addr add 127.0.0.1/32 dev lo
ip addr add {self.address}/32 dev eth0; ip link set eth0 mtu 30000 up
ip route add 127.0.0.0/8 dev eth0 src {self.address}
export PATH=/usr/bin:/bin BATON_API={cluster.info["api"]} BATON_TOKEN={cluster.info["token"]}
export LIBVIRT_DEFAULT_URI='qemu:///system?socket=/tmp/libvirt'
exec nc -ll -p 23 -e /bin/sh
""")
        (root / "init").chmod(0o755)
        self.initrd = cluster.scratch / f"{host}.initrd"
        sh(f"cd {root}; find . | busybox cpio -o -H newc -F {self.initrd} 2>/dev/null; rm -r {root}")
        sh(f"""ip tuntap add {host} mode tap; ip link set {host} mtu 30000 up
            echo 1 >/proc/sys/net/ipv4/conf/{host}/route_localnet
            ip route add table local {self.address}/32 dev {host} src 127.0.0.2""")
        self.boot()

    def boot(self):
        self.qemu = subprocess.Popen(
            f"qemu-system-x86_64 -accel tcg -cpu max -smp {self.cpus} -m {self.mib} -nodefaults -display none "
            f"-no-reboot "
            f"-serial file:{self.console} -netdev tap,id=n,ifname={self.host},script=no,downscript=no "
            f"-device virtio-net-pci,netdev=n,host_mtu=30000 -kernel {self.kernel}/vmlinuz -initrd "
            f"{self.initrd} -append".split()
            + ["console=ttyS0 quiet panic=-1 no_timer_check mitigations=off"],
            stdin=subprocess.DEVNULL,
        )
        until(self._is_up, "the machine had booted", 60)
        self.start_agent()

    def _is_up(self):
        try:
            return self.run("true", 2)[0] == 0
        except OSError:
            return False

    def run(self, script, limit=300):
        """Returns its exit code and its output."""
        with socket.create_connection((self.address, 23), limit) as link:
            link.sendall(f'( {script}\n) </dev/null 2>&1; echo "@@$?@@"; exit\n'.encode())
            said = b""
            while not said.rstrip().endswith(b"@@") and (more := link.recv(65536)):
                said += more
        text, code = said.decode(errors="replace").rstrip()[:-2].rsplit("@@", 1)
        return int(code), text.strip()

    def ok(self, script, limit=300):
        code, text = self.run(script, limit)
        assert code == 0, f"{script}: {code}: {text}"
        return text

    def spawn(self, script, log):
        return int(self.ok(f"setsid sh -c '{script}' >>{log} 2>&1 </dev/null & echo $!"))

    def start_agent(self):
        self.agent = self.spawn("exec baton host run --config /host.toml", "/agent.log")

    def crash_agent(self):
        self.ok(f"kill -9 {self.agent}")
        until(lambda: self.ok(f"ls /proc/{self.agent}/task 2>/dev/null | wc -l") in "01", "the agent had ended")
