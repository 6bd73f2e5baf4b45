#!/usr/bin/env python3
"""Bulk writers keep 96 MiB queued, which the drives clear in 3 s. A VM with 32 writes of 4 KiB must not wait for 10
s.

Each volume gets equal turns, and a turn is one write of 256 KiB or two of 4 KiB. So the small writer's queue takes
16 rounds. `control`: the same VM with 4 writes in flight, as the bulk writers have.
"""

import asyncio
import sys
from asyncio import sleep

from rigs.load import MIB, Vm, main, now


async def scenario(w):
    await w.up(hosts=7, capacity="1G", fuse=True)
    await Vm().create(
        w,
        "light",
        1,
        8 * MIB,
        host="h1",
        depth=4 if "control" in sys.argv else 32,
        iops=50,
        sizes="4096:1",
        trim=0,
        read=0,
    )
    heavy = await asyncio.gather(
        *[
            Vm().create(
                w,
                f"v{i}",
                16,
                2 * MIB,
                host=h,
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
    w.tell(w.nodes, {"volatile": False, "rate": 40e6, "flush": 0.001})
    for v in heavy:
        await v.set(**{**v.load, "iops": 0})
    t0 = now()
    await sleep(35)
    rate = sum(e["bytes"] for v in heavy for e in v.ticks if e["t"] > t0) / 35 / MIB
    w.say(f"96 MiB are queued, and {rate:.0f} MiB/s are served: {96 / rate:.1f} s in order of arrival")
    w.say(
        "longest waits: "
        + ", ".join(f"{v.name} {max(max(e['worst'], e['oldest']) for e in v.ticks):.1f} s" for v in w.vms)
    )
    w.tell(w.nodes, {"rate": 0, "flush": 0})
    w.ending = True
    await asyncio.gather(*[v.halt() for v in w.vms])


main(scenario)
