#!/usr/bin/env python3
"""On full nodes with drives of 40 ms, three vhost-user-blk queues hold writes of one sector. The fourth queue's trims
and overwrites need no room, and must go on.

Control: the nodes are not full, and the three queues are kept just as deep.
"""

import time

from rigs.store import CONTROL, Cluster, G, M, isolate, must, say, slow_drives, wrong
from rigs.vhost import DEPTH, DISCARD, OUT, Guest, attachment

c = Cluster(isolate(), "--capacity", "500M" if CONTROL else "300M", "--cores-per-node", 1)
c.volume("v", 2 * G), c.volume("filler", 2 * G)
guest = Guest(c.ok("POST", "attachments", attachment("v"))["exports"]["v"])
must(guest.do(0, OUT, 0, b"x" * M).status == 0, "writing")
filler, at = c.attach("filler", "h2"), 0
for _ in range(0 if CONTROL else 4):
    while not filler.write(at, b"f" * M):
        at += M
    time.sleep(1)
slow_drives(c, 40)
end, waits = time.monotonic() + 40, []
while time.monotonic() < end:
    for request in (DISCARD, 1536 * M, M), (OUT, 8192, b"o" * 4096):
        for queue in range(3):
            while guest.free[queue]:
                guest.send(queue, OUT, G + (queue * DEPTH + len(guest.free[queue])) * 65536, b"w" * 512)
        time.sleep(1.5)
        waits.append(guest.do(3, *request).waited())
say("the fourth queue's waits:", waits)
if max(waits) > 10:
    wrong(f"a request that needs no room, in a queue of its own, waited {max(waits)} s")
