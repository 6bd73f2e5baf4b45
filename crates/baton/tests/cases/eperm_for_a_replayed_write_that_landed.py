#!/usr/bin/env python3
"""A source's write lands, and its agent crashes before it hears so. The next agent, cut off from the nodes, replays
it, and is reloaded. The disk is then switched to h2, which reads the write. It must not get EPERM. `control` has no
reload."""

import os
import subprocess
import time

from rigs.qemu import Qemu
from rigs.store import CONTROL, Cluster, Disk, M, isolate, must, say, wrong

D = isolate()
c = Cluster(D, "--capacity", "1G", "--hosts", "2")
c.volume("a", 64 * M)
q = Qemu(D, c.ok("POST", "attachments", {"name": "a", "host": "h1", "volumes": ["a"]})["exports"]["a"])
q.io("write -P 1 0 4k")
must("wrote" in q.said(), q.said())
there = Disk(c.ok("POST", "migrations", {"id": "m", "attachment": "a", "to": "h2"})["exports"]["a"])
time.sleep(2)


def nft(text):
    return subprocess.run(["nft", text], check=True)


subprocess.run("ip rule add pref 100 lookup local; ip rule del pref 0", shell=True)
nodes = ", ".join(c.p[n]["address"] for n in c.nodes)
nft(
    "add table ip f; add chain ip f i { type filter hook input priority 0; }; "
    f"add rule ip f i ip saddr {{ {nodes} }} ip daddr {c.p['h1']['address']} drop"
)
q.io("aio_write -P 2 0 4k")
time.sleep(1)
must(there.read(0, 4096)[0] == 2, "the write has not landed")
c.kill("h1")
c.start("h1")
time.sleep(2)
if not CONTROL:
    must(not c.cli("host", "restart", "--config", c.p["h1"]["argv"][-1])[0], "restart")
c.ok("POST", "migrations/m/switch")
nft("flush ruleset")
for _ in range(200):
    if q.said().count("wrote") == 2 or "failed" in q.said():
        break
    time.sleep(0.1)
got = there.read(0, 4096)[0]
say(q.said().splitlines()[-1], "; the destination reads", got)
if "not permitted" in q.said() and got == 2:
    wrong("a 4 KiB write got EPERM, and has landed")
os._exit(0)
