#!/usr/bin/env python3
"""A guest zeroes [4K, 32M), and then writes 3s to [0, 8K). That write lands, but its answer is kept behind the
zeroing's. A second connection reads the 3s in block 0, and overwrites them with 2s. The agent crashes.
With `control` it is reloaded."""

import contextlib
import os
import threading
import time

from rigs.qemu import Qemu
from rigs.store import CONTROL, Cluster, Disk, M, isolate, must, say, wrong

D = isolate()
c = Cluster(D, "--capacity", "1G")
c.volume("a", 128 * M)
uri = c.ok("POST", "attachments", {"name": "a", "host": "h1", "volumes": ["a"]})["exports"]["a"]
q = Qemu(D, uri)
q.io("write -P 1 0 32M")
must("wrote" in q.said(), q.said())
must(not c.cli("volume", "limit", "a", "--bandwidth", "4M")[0], "limit")
time.sleep(2)
d = Disk(uri)
q.io("aio_write -z 4k 32764k")
while d.read(4096, 4096)[0] != 0:
    time.sleep(0.05)
q.io("aio_write -P 3 0 8k")
while d.read(0, 4096)[0] != 3:
    time.sleep(0.05)
say("the second connection reads the guest's 3s")
answers = []


def overwrite():
    with contextlib.suppress(ConnectionError):
        answers.append(d.write(0, b"\2" * 4096))


t = threading.Thread(target=overwrite, daemon=True)
t.start()
t.join(2)
must("offset 4096" not in q.said(), "the zeroing had ended")
say("its overwrite has the answers", answers, "and block 0 has", Disk(uri).read(0, 4096)[0])
if CONTROL:
    must(not c.cli("host", "restart", "--config", c.p["h1"]["argv"][-1])[0], "restart")
else:
    c.kill("h1")
    c.start("h1")
for _ in range(300):
    if q.said().count("wrote") == 3 or "failed" in q.said():
        break
    time.sleep(0.1)
time.sleep(2)
got = Disk(uri).read(0, 4096)[0]
say(repr(q.said()[-160:]), "block 0 has", got)
must(answers == [0] or (not answers and not CONTROL), f"the overwrite got {answers}")
if answers == [0] and got != 2:
    wrong(f"block 0 read as 1, 3, then 2 (acknowledged), and now {got}: one write has landed twice")
os._exit(0)
