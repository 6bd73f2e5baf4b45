#!/usr/bin/env python3
"""Beside one full node and one that is away, a vhost-user-blk queue has 64 writes of 512 KiB that wait for room.
Another queue reads a block each half second, and must go on.

Control: only 8 such writes.
"""

import time

from rigs.store import CONTROL, Cluster, G, K, M, isolate, must, resize, say, wrong
from rigs.vhost import IN, OUT, Guest, attachment

c = Cluster(isolate(), "--capacity", "600M", "--cores-per-node", 1)
resize(c, n3=200)
c.volume("v", G), c.volume("filler", G)
guest = Guest(c.ok("POST", "attachments", attachment("v"))["exports"]["v"])
must(guest.do(0, OUT, 0, b"x" * M).status == 0, "writing")
filler = c.attach("filler", "h2")
must(not any(filler.write(at * M, b"f" * M) for at in range(240)), "filling")
time.sleep(3)
must(c.used()["n3"] > 90, "n3 is not full")
c.kill("n2"), time.sleep(1)
held = [guest.send(0, OUT, (512 + i) * M, b"w" * 512 * K) for i in range(8 if CONTROL else 64)]
end, waits = time.monotonic() + 15, []
while time.monotonic() < end:
    time.sleep(0.5)
    waits.append(guest.do(1, IN, 0, 4096).waited())
say("the other queue's reads waited", waits)
must(held[0].answered is None, "the writes found room")
if max(waits) > 10:
    wrong(f"a read in a queue of its own waited {max(waits)} s, with two replicas in reach")
