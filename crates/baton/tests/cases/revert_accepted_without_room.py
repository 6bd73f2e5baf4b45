#!/usr/bin/env python3
"""Between two snapshots, 4 KiB changed in each of 3,000 MiBs. The nodes are 74% full, and a revert to the first
would take 37% more.

Control: 64 KiB changed in each, for which a row is charged the same.
"""

import re
import time

from rigs.store import CONTROL, WRITE, Cluster, G, K, M, isolate, must, say, wrong

c = Cluster(isolate(), "--capacity", "512M")
c.volume("v", 8 * G), c.volume("other", G)
disk, other = c.attach("v"), c.attach("other")
must(other.write(0, bytes(range(256)) * 4096 * 32) == 0, "filling another volume")
for name in "ab":
    data = name.encode() * (64 if CONTROL else 4) * K
    must(not any(e for e, _ in disk.batch([(WRITE, at * M, data) for at in range(3000)])), "filling")
    c.snapshot(name, "v")
time.sleep(4)
disk.close(), c.detach("v")
used = c.used()
status, _ = c.patient("POST", "volumes/v/revert", {"snapshot": "a"}, patience=10)
say("percent used:", used, "; the revert gets", status)
if status != 507:
    must(status < 300, "the revert")

    def advice():
        return re.findall(r"Free [^:]*", c.cli("status")[1])

    time.sleep(20)
    say(c.used(), advice(), "; 32 MiB are trimmed")
    must(other.trim(0, G) == 0, "a trim")
    time.sleep(25)
    say(c.used(), advice())
    if (volume := c.ok("GET", "volumes/v"))["filling"]:
        wrong(
            f"a revert with no room was accepted, and stays unfilled after more was freed than status asked "
            f"for; the volume is {volume['health']}"
        )
