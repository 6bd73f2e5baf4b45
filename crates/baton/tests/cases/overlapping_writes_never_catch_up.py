#!/usr/bin/env python3
"""The nodes are full for a moment, while fio writes 4 KiB, 128 deep, to one block of a device. Drives take 10 ms.
Room then comes, for good. Writes that are sent after that must be quick again. With `control` room comes before fio
starts."""

import subprocess
import time
import urllib.request

from rigs.machine import CONTROL, Cluster, Machine, enter, until, wrong

scratch = enter()
cluster = Cluster(scratch, "--capacity", "300M", "--hosts", "2")
machine = Machine(cluster, "h1", cpus=1, files=["/usr/bin/fio"])
cluster.volume("a", 64 << 20), cluster.volume("ballast", 1 << 30)
device = cluster.connect("a", "it", "vm", "h1")
uri = cluster.connect("ballast", "b", "b", "h2", device=False)


def io(text):
    return subprocess.run(["qemu-io", "-f", "raw", "-d", "unmap", "-c", text, uri], capture_output=True).returncode


at = 0
for step in 8 << 20, 256 << 10, 4096:
    while not io(f"write -P 1 {at} {step}"):
        at += step
for it in "n1", "n2", "n3":
    urllib.request.urlopen(cluster.of[it]["metrics"].replace("/metrics", "/faults/disk-delay?ms=10"), b"")
if CONTROL:
    assert not io("discard 0 1G")
machine.spawn(
    f"fio --name=w --filename={device} --direct=1 --ioengine=libaio --rw=randwrite --norandommap --time_based "
    f"--runtime=45 --size=4k --bs=4k --iodepth=128 --write_lat_log=/w --log_avg_msec=0; echo ended",
    "/fio.log",
)
stat = f"/sys/block/$(basename $(readlink {device}))"
until(lambda: int(machine.ok(f"cat {stat}/inflight").split()[1]) > 0, "fio wrote")
time.sleep(2)


def done():
    return int(machine.ok(f"cat {stat}/stat").split()[4])


counts = [done()]
assert not io("discard 0 1G")
for _ in range(8):
    time.sleep(5)
    counts.append(done())
print("writes done in each 5 s after room came:", [b - a for a, b in zip(counts, counts[1:], strict=False)])
until(lambda: "ended" in machine.ok("cat /fio.log"), "fio ended", 120)
rows = [list(map(int, it.split(",")[:2])) for it in machine.ok("cat /w_clat.1.log").splitlines()]
late = [ns / 1e9 for ms, ns in rows if ms - ns / 1e6 > 8000]
print(
    f"{len(late)} writes were sent after room had come; the longest took {max(late, default=0):.2f} s",
    flush=True,
)
worst = max(late)
if worst > 10:
    wrong(f"a write waited {worst:.1f} s, with room on all nodes and no fault")
