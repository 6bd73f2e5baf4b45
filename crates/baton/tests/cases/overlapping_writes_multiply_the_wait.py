#!/usr/bin/env python3
"""Each VM keeps overlapping writes in flight on two connections, under overload. No request may wait for 10 s.

The drives are the limit of the load, and need about 4 s for all that the VMs have queued.
`control`: the same load, through one connection.
"""

import asyncio
import os
import sys
from asyncio import sleep

from rigs.load import MIB, Vm, main

if "control" in sys.argv:
    os.environ["ONE_CONNECTION"] = "1"
LOAD = {"depth": 6, "iops": 0.1, "sizes": "262144:1", "read": 0, "trim": 0, "hot": 0, "follow": False}


async def scenario(w):
    await w.up(hosts=6, capacity="700M", fuse=True)
    vms = await asyncio.gather(
        *[Vm().create(w, f"v{i}", 16, 4 * MIB, host=h, target="n1", **LOAD) for i, h in enumerate(w.hosts)]
    )
    w.tell(w.nodes, {"volatile": False, "rate": 40e6, "flush": 0.001})
    with w.cut("n1", w.hosts):
        for v in vms:
            await v.set(**{**v.load, "iops": 0})
        await sleep(35)
    w.tell(w.nodes, {"rate": 0, "flush": 0})
    w.ending = True
    await asyncio.gather(*[v.halt() for v in vms])


main(scenario)
