#!/usr/bin/env python3
"""Beside one full node and one that is away, a NO_HOLE zeroing waits for room. Another, which needs none, must pass it.

Control: the zeroing that waits is of one piece.
"""

import threading
import time

from rigs.store import CONTROL, ZEROES, Cluster, Disk, G, K, M, isolate, must, resize, timed, wrong

NO_HOLE = 2
c = Cluster(isolate(), "--capacity", "600M", "--cores-per-node", 1)
resize(c, n3=200)
c.volume("v", G), c.volume("filler", G)
disk, filler = c.attach("v"), c.attach("filler", "h2")
must(not any(disk.write(at * M, b"x" * M) for at in range(32)), "writing")
c.snapshot("s", "v")
must(not any(filler.write(at * M, b"f" * M) for at in range(240)), "filling")
time.sleep(3)
must(c.used()["n3"] > 90, "n3 is not full")
c.kill("n2"), time.sleep(1)
zeroing = (ZEROES, 0, 256 * K if CONTROL else 32 * M, NO_HOLE)
first = threading.Thread(target=Disk(disk.uri).batch, args=([zeroing],), daemon=True)
first.start(), time.sleep(5)
must(first.is_alive(), "it did not wait")
if (took := timed(disk.batch, [(ZEROES, 200 * M, M, NO_HOLE)])) > 10:
    wrong(f"a zeroing of a hole, which overlaps nothing, waited {took:.0f} s")
