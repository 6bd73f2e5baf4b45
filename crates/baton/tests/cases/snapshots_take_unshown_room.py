#!/usr/bin/env python3
"""A month of daily snapshots, at 1% a day. A node counts far more room for those than the volume is said to occupy.

So `capacity` calls a node's loss repairable, the rebuild is given too little room, and it never ends.
Control: the same writes under seven snapshots.
"""

import random
import time

from rigs.store import CONTROL, WRITE, Cluster, M, configure, isolate, must, wrong

c = Cluster(isolate(), "--capacity", "1G", "--nodes", 4, "--racks", 4, "--repair-grace", 3)
c.kill("n4")
configure(c, "n4", capacity=480 * M)
time.sleep(3)
size, rng = 256 * M, random.Random(1)
c.volume("v", size)
disk = c.attach("v")
must(not any(e for e, _ in disk.batch([(WRITE, at, b"x" * M) for at in range(0, size, M)])), "filling")
for day in range(31):
    if day % 5 == 0 or not CONTROL:
        c.snapshot(f"day{day}", "v")
    must(
        not any(
            e
            for e, _ in disk.batch(
                [(WRITE, b * 4096, b"y" * 4096) for b in rng.sample(range(size // 4096), size // 409600)]
            )
        ),
        "a day's writes",
    )
c.start("n4")
time.sleep(9)
occupies = c.ok("GET", "volumes/v")["occupied_bytes"]
used = next(n["used_bytes"] for n in c.ok("GET", "status")["nodes"] if n["name"] == "n1")
table = c.cli("capacity")[1]
print(c.cli("volume", "list", "--by-space")[1], table, sep="\n")
promised = any(line.split()[1] == "n1" and "repairable" in line for line in table.splitlines())
c.kill("n1")
time.sleep(5)
rebuilt = c.healthy("v", 60)
print(c.cli("status")[1][:1200], c.used())
if promised and not rebuilt or used > 1.1 * occupies:
    wrong(
        f"the node's only volume occupies {occupies // M} MiB, and the node counts {used // M}; "
        f"its loss was called {'' if promised else 'not '}repairable, and was "
        f"{'' if rebuilt else 'not '}rebuilt in a minute"
    )
