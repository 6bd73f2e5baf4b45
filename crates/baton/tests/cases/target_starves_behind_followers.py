#!/usr/bin/env python3
"""Three equal drives are the limit of a load that they can clear in a few seconds. No request may wait for 10 s.

A store that is short of log takes writes only now and then. Its followers' appends get all of that room, so the volumes
whose target it is get none, for as long as the other two targets keep sending.
`control`: the same load and drives, with all targets on one node, so that no node is both target and follower.
"""

import asyncio
import contextlib
import sys
from asyncio import sleep

from rigs.load import MIB, Vm, main, now


async def scenario(w):
    await w.up(hosts=5, capacity="2G")
    target = "n1" if "control" in sys.argv else None
    await Vm().create(w, "light", 3, MIB, host="h1", target=target, depth=1, iops=5, sizes="4096:1", trim=0, read=0)
    heavy = await asyncio.gather(
        *[
            Vm().create(
                w,
                f"v{i}",
                16,
                4 * MIB,
                host=h,
                target=target,
                depth=4,
                iops=0.1,
                sizes="262144:1",
                read=0,
                trim=0,
                hot=0,
                follow=False,
            )
            for i, h in enumerate(w.hosts[1:])
        ]
    )
    async with contextlib.AsyncExitStack() as stack:
        for n in w.nodes:
            await stack.enter_async_context(w.slow(n, "iops=200"))
        for v in heavy:
            await v.set(**{**v.load, "iops": 0})
        t0 = now()
        await sleep(50)
        rate = sum(e["bytes"] for v in heavy for e in v.ticks if e["t"] > t0) / 50 / MIB
        w.say(f"64 MiB are queued, and {rate:.0f} MiB/s are served: {64 / rate:.1f} s in order of arrival")
        w.say(
            "longest waits: "
            + ", ".join(f"{v.name} {max(max(e['worst'], e['oldest']) for e in v.ticks):.1f} s" for v in w.vms)
        )
    w.ending = True
    await asyncio.gather(*[v.halt() for v in w.vms])
    await asyncio.gather(*[v.read_back(False) for v in w.vms])


main(scenario)
