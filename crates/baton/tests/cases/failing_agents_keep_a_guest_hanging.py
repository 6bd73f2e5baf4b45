#!/usr/bin/env python3
"""An agent crashes, and each next one fails as it starts (its metrics port is taken), twice a second as under systemd.
A guest's request must end after about 15 s. With `control`, no agent is started."""

import os
import socket
import time
import urllib.parse

from rigs.qemu import Qemu
from rigs.store import CONTROL, Cluster, M, isolate, must, say, wrong

D = isolate()
c = Cluster(D, "--capacity", "1G")
c.volume("a", 64 * M)
q = Qemu(D, c.ok("POST", "attachments", {"name": "a", "host": "h1", "volumes": ["a"]})["exports"]["a"])
q.io("write -P 1 0 4k")
must("wrote" in q.said(), q.said())
time.sleep(2)
c.kill("h1")
began = time.monotonic()
u = urllib.parse.urlparse(c.p["h1"]["metrics"])
taken = socket.create_server((u.hostname, u.port))
q.io("aio_write -P 2 0 4k")
while time.monotonic() - began < 45:
    if not CONTROL:
        c.start("h1")
        must(c.children["h1"].wait(20), "the agent has not failed")
    time.sleep(0.5)
    if "failed" in q.said():
        say(f"the write has failed after {time.monotonic() - began:.1f} s")
        os._exit(0)
say("the agents said:", open(D + "/h1-again.log").read()[-150:])
q.s.settimeout(5)
try:
    say("stop:", q.ask("stop"))
except TimeoutError:
    say("QEMU's monitor does not answer `stop`")
wrong("no agent has served for 45 s, and the guest's connection is still open and its request hangs")
