#!/usr/bin/env python3
"""A guest's long zeroing is under way. A second connection to the export reads zeros in its first block, and
overwrites that. The agent crashes, and the next one replays the whole zeroing. With `control` it is reloaded."""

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
q.io("aio_write -z 0 32M")
while d.read(0, 4096)[0] != 0:
    time.sleep(0.05)
say("the second connection reads the guest's zeros")
answers = []


def overwrite():
    with contextlib.suppress(ConnectionError):
        answers.append(d.write(0, b"\2" * 4096))


threading.Thread(target=overwrite, daemon=True).start()
time.sleep(1)
must(q.said().count("wrote") == 1, "the zeroing had ended")
say("it has sent an overwrite, which has the answers", answers)
if CONTROL:
    must(not c.cli("host", "restart", "--config", c.p["h1"]["argv"][-1])[0], "restart")
else:
    c.kill("h1")
    c.start("h1")
for _ in range(300):
    if q.said().count("wrote") == 2 or "failed" in q.said():
        break
    time.sleep(0.1)
time.sleep(2)
got = Disk(uri).read(0, 4096)[0]
say(repr(q.said()[-120:]), "block 0 has", got)
must(answers == [0] or (not answers and not CONTROL), f"the overwrite got {answers}")
if answers == [0] and got != 2:
    wrong("block 0 read as 1, 0, then 2 (acknowledged), and now 0 again: one zeroing has landed twice")
os._exit(0)
