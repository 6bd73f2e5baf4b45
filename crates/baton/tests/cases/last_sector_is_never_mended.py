#!/usr/bin/env python3
"""The last block of a volume rots on every replica, and the guest then writes or trims all of the volume again.

The volume's size is an odd multiple of 512 bytes. Control: a multiple of 4 KiB.
"""

import time

from rigs.store import CONTROL, ZEROES, Cluster, M, content, isolate, must, rot, say, stored_blocks, wrong

c = Cluster(isolate(), "--capacity", "256M")
size = 2 * M + (4096 if CONTROL else 512)
c.volume("v", size)
disk = c.attach("v")
must(disk.write(0, content(1, 0, size)) == 0, "a write")
time.sleep(8)
for node in c.nodes:
    places = [place for *place, data in stored_blocks(c, node) if data[:512] == content(1, 2 * M, 512)]
    must(len(places) == 1, "finding the block")
    rot(*places[0])
must(disk.read(2 * M, 512) == 5, "the read should get EIO")
wrote, trimmed, zeroed = disk.write(0, content(2, 0, size)), disk.trim(0, size), disk.batch([(ZEROES, 0, size)])[0][0]
time.sleep(6)
say(
    "errors: write",
    wrote,
    "trim",
    trimmed,
    "zeroing",
    zeroed,
    "; unreadable bytes:",
    c.ok("GET", "volumes/v")["unreadable_bytes"],
)
if wrote or trimmed or zeroed or disk.read(0, size) != bytes(size):
    print(c.cli("status")[1][:700])
    wrong("no write, trim or zeroing of the whole volume mends its last block: each gets EIO")
