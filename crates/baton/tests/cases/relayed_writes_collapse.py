#!/usr/bin/env python3
"""Busy hosts can't reach a node, so its targets are served through followers. No request may wait for 10 s.

The drives are the limit of the load, and need about 3 s for all that the VMs have queued.
`control`: the same load, with no cut. `one`: only one host is cut off, and it has 56 of the 80 disks.
"""

import asyncio
import contextlib
import os
import sys
from asyncio import sleep

from rigs.load import MIB, Vm, main

# A write waits for any of the same bytes on another connection, which is not what this case is about.
os.environ["ONE_CONNECTION"] = "1"
LOAD = {"depth": 4, "iops": 0.1, "sizes": "262144:1", "read": 0, "trim": 0, "hot": 0, "follow": False}


async def scenario(w):
    await w.up(hosts=6, capacity="700M", fuse=True)
    if "one" in sys.argv:
        cut, disks = ["h1"], [("h1", 28), ("h1", 28), ("h2", 12), ("h3", 12)]
    else:
        cut, disks = w.hosts, [(host, 16) for host in w.hosts]
    vms = await asyncio.gather(
        *[Vm().create(w, f"v{i}", count, 2 * MIB, host=h, target="n1", **LOAD) for i, (h, count) in enumerate(disks)]
    )
    w.tell(w.nodes, {"volatile": False, "rate": 40e6, "flush": 0.001})
    with contextlib.nullcontext() if "control" in sys.argv else w.cut("n1", cut):
        for v in vms:
            await v.set(**{**v.load, "iops": 0})
        await sleep(35)
    w.tell(w.nodes, {"rate": 0, "flush": 0})
    w.ending = True
    await asyncio.gather(*[v.halt() for v in vms])


main(scenario)
