"""A cluster from `baton up`, and the means to hurt its processes, disks and network."""

import asyncio
import contextlib
import ctypes
import json
import os
import re
import select
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request
from datetime import datetime
from pathlib import Path
from typing import Any

READY_S = 60
DEVICE_SIZE = "3g"
PIDFD_GETFD = 438  # The system call.
ORDERS = [re.compile(rf"^(?P<at>\S+) .* {it}", re.MULTILINE) for it in (
    r"transferring a busy target volume=v(?P<volume>\d+) source=(?P<source>\S+) "
    r"target=(?P<target>\S+) ",
    r'moving volume="(?P<volume>\S+)" cause=(?P<cause>\w+) source=(?P<source>\S+) ')]


class Process:
    """It is held by a pidfd, so that no signal can reach a stranger with a reused pid."""

    def __init__(self, entry, logs):
        self.name, self.role, self.zone = entry["name"], entry["role"], entry.get("zone")
        self.rack = self.zone or entry.get("rack")  # A lost zone must cost what a lost rack does.
        self.address, self.data = entry["address"], Path(entry["data"])
        self.metrics = entry["metrics"]
        self.should_run = True
        self._argv, self._log = entry["argv"], logs / f"{self.name}.log"
        self._pid, self._pidfd, self._child = entry["pid"], os.pidfd_open(entry["pid"]), None

    def has_exited(self, wait_s=0):
        poll = select.poll()
        poll.register(self._pidfd, select.POLLIN)
        return bool(poll.poll(wait_s * 1000))

    def signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._pidfd, number)

    def kill(self):
        self.should_run = False
        self.signal(signal.SIGKILL)

    def terminate(self):
        self.should_run = False
        self.signal(signal.SIGTERM)

    def reap(self):
        self.has_exited(READY_S)
        if self._child:
            self._child.wait()

    async def start(self):
        await asyncio.to_thread(self.reap)
        with open(self._log, "a") as log:
            self._child = subprocess.Popen(self._argv, stdout=log, stderr=log)
        os.close(self._pidfd)
        self._pid = self._child.pid
        self._pidfd, self.should_run = os.pidfd_open(self._pid), True

    async def hand_over(self) -> str | None:
        """Has an agent pass its connections to a new process. Returns why it did not."""
        config = self._argv[self._argv.index("--config") + 1]
        done = await asyncio.to_thread(
            subprocess.run, [self._argv[0], "host", "restart", "--config", config],
            capture_output=True, text=True)
        return f"exit {done.returncode}: {done.stderr}" if done.returncode else None

    def orders(self) -> list[dict[str, Any]]:
        """Each handover or move that a controller has ordered. A volume has its name or its id."""
        log = self._log.read_text(errors="replace")
        return [{"cause": "Load", "target": None, **it.groupdict(),
                 "at": datetime.fromisoformat(it["at"]).timestamp()}
                for order in ORDERS for it in order.finditer(log)]

    def last_words(self):
        return self._log.read_text(errors="replace").splitlines()[-1:]

    @contextlib.contextmanager
    def connections_kept(self):
        """Yields their pairs of ports. What they have yet to deliver outlives the process."""
        with contextlib.ExitStack() as kept:
            pairs = []
            for number in os.listdir(f"/proc/{self._pid}/fd"):
                copy = ctypes.CDLL(None).syscall(PIDFD_GETFD, self._pidfd, int(number), 0)
                if copy < 0:  # It has just been closed.
                    continue
                with contextlib.ExitStack() as undo, contextlib.suppress(OSError):
                    undo.callback(os.close, copy)
                    link = socket.socket(fileno=copy)
                    undo.callback(link.detach)
                    if link.family == socket.AF_INET:
                        pairs.append((link.getsockname()[1], link.getpeername()[1]))
                        kept.push(undo.pop_all())
            yield pairs

    def counters(self):
        """Returns its metrics by name, summed over their labels."""
        totals = {}
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(self.metrics, timeout=5) as page:
            for line in page.read().decode().splitlines():
                if not line.startswith("#"):
                    series, value = line.rsplit(" ", 1)
                    name = series.partition("{")[0]
                    totals[name] = totals.get(name, 0) + float(value)
        return totals

    def copy_disk(self):
        self.reap()
        subprocess.run(["cp", "-a", "--sparse=always", self.data, self._copy()], check=True)

    def restore_disk(self):
        self.reap()
        shutil.rmtree(self.data)
        self._copy().rename(self.data)

    def empty_disk(self):
        self.reap()
        shutil.rmtree(self.data)
        self.data.mkdir()

    def join_anew(self, token: str) -> None:
        """Gives it an empty disk, and a new key in place of its old one."""
        self.empty_disk()
        with tempfile.TemporaryDirectory() as root:
            link = Path(root, "var/lib/baton/credentials", self.role)
            link.parent.mkdir(parents=True)
            link.symlink_to(self.data.parent / "credentials" / self.name)
            subprocess.run([self._argv[0], "join", token, "--root", root, "--address", self.address],
                           stdout=subprocess.DEVNULL, check=True)

    def mount_device(self):
        """Replaces its disk with an empty one that is small enough to be filled."""
        self.empty_disk()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DEVICE_SIZE}", "check", self.data],
                       check=True)

    def unmount_device(self):
        self.reap()
        subprocess.run(["umount", "--lazy", self.data], check=True)

    def take_free_space(self):
        """Takes all that its device has left, as another program might."""
        with open(self._filler(), "ab") as file, contextlib.suppress(OSError):
            while free := shutil.disk_usage(self.data).free:
                os.posix_fallocate(file.fileno(), file.seek(0, os.SEEK_END), min(free, 1 << 26))

    def give_space_back(self):
        self._filler().unlink()

    def some_file(self, rng):
        return rng.choice(sorted(self.data.glob("drive/*")))

    def delete_damaged(self):
        for folder in self.data.glob("drive.damaged-*"):
            shutil.rmtree(folder)

    def flip_bits(self, rng, count):
        """Flips bits anywhere in what the shards have written, be it data or metadata."""
        spans = [span for path in sorted(self.data.glob("drive/*")) for span in _written(path)]
        for path, start, length in rng.choices(spans, [span[2] for span in spans], k=count):
            at = start + rng.randrange(length)
            with open(path, "r+b", buffering=0) as file:
                if byte := os.pread(file.fileno(), 1, at):
                    os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << rng.randrange(8)]), at)

    def _filler(self):
        return self.data / "filler"

    def _copy(self):
        return self.data.with_suffix(".old")


def _written(path):
    """Yields (path, start, length) for each part of a file that isn't a hole."""
    with open(path, "rb", buffering=0) as file, contextlib.suppress(OSError):
        end = 0
        while True:
            start = file.seek(end, os.SEEK_DATA)
            end = file.seek(start, os.SEEK_HOLE)
            yield path, start, end - start


class Cluster:
    def __init__(self, baton, folder, options):
        self._folder, self.processes = folder, []
        with open(folder.parent / "up.log", "w") as log:
            self._up = subprocess.Popen([baton, "up", "--dir", folder, *options],
                                        stdout=log, stderr=log)

    def wait_ready(self):
        path, deadline = self._folder / "cluster.json", time.monotonic() + READY_S
        while not path.exists():
            if self._up.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"`baton up` failed: see {self._folder.parent}/up.log")
            time.sleep(0.1)
        manifest = json.loads(path.read_text())
        self.api, self.token = manifest["api"], manifest["token"]
        self.processes = [Process(entry, self._folder / "logs") for entry in manifest["processes"]]
        self.nodes, self.hosts, self.controllers = (
            [process for process in self.processes if process.role == role]
            for role in ("node", "host", "control"))

    def stop(self):
        for process in self.processes:
            process.kill()
        self._up.terminate()
        self._up.wait()
        for process in self.processes:
            process.reap()


async def cut(*paths, harm="drop"):
    """Drops the packets of each (senders, receivers), in place of any earlier cut."""
    rules = "".join(f"ip saddr {_addresses(senders)} ip daddr {_addresses(receivers)} {harm}\n"
                    for senders, receivers in paths)
    script = ("table ip check\ndelete table ip check\ntable ip check {\nchain input {\n"
              f"type filter hook input priority 0\n{rules}}}\n}}\n")
    await asyncio.to_thread(subprocess.run, ["nft", "-f", "-"], input=script.encode(), check=True)


def _addresses(processes):
    return "{ " + ", ".join(process.address for process in processes) + " }"
