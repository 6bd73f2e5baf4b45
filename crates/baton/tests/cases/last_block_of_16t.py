#!/usr/bin/env python3
"""An overwrite of the last 64 KiB of a 16 TiB volume, where a GPT keeps its spare table.

One node is down, and one is full. That has the block, so the write needs no room.
Control: the volume is 1 MiB smaller.
"""

import re
import time

from rigs.store import CONTROL, Cluster, Disk, G, K, M, content, isolate, must, say, wrong

c = Cluster(isolate(), "--capacity", "512M")
c.kill("n3")
config = c.p["n3"]["argv"][-1]
text = re.sub(r"capacity = \d+", f"capacity = {256 * M}", open(config).read())
open(config, "w").write(text)
c.start("n3")
time.sleep(3)
size = 16 * K * G - CONTROL * M
c.volume("v", size)
disk = c.attach("v")
must(disk.write(size - 20 * K, content(1, size - 20 * K, 20 * K)) == 0, "the first write")
for at in range(0, 300 * M, M):
    must(disk.write(at, b"x" * M) == 0, "filling")
for at in range(300 * M, 312 * M, 128 * K):
    must(disk.write(at, b"x" * 128 * K) == 0, "filling")
    time.sleep(0.04)
time.sleep(2)
say(c.used(), c.call("GET", "volumes/v")[1]["replicas"])
c.kill("n2")
time.sleep(2)
must(disk.write(0, b"y" * 4096) == 0, "an overwrite of the first block")
disk.socket.settimeout(45)
began = time.monotonic()
try:
    error = disk.write(size - 20 * K, content(2, size - 20 * K, 20 * K))
except TimeoutError:
    error = "no answer"
say("the overwrite of the last 20 KiB:", error, f"after {time.monotonic() - began:.1f} s")
panics = c.logs("panicked at|overflow")
print(panics[:600])
if error or panics:
    try:
        other = Disk(disk.uri, timeout=12).read(0, 4096)[:1]
    except TimeoutError:
        other = "no answer in 12 s"
    say("a read of block 0:", other, c.cli("status")[1][:900])
    panics = c.metric("n1", "baton_node_replica_panics_total")
    wrong(f"the overwrite got {error or 'success'}, and its target's replica panicked {panics:.0f} times")
