#!/usr/bin/env python3
"""A host that can't reach a busy target goes through a follower. Its reads must still be answered within 10 s.

A target whose memory for requests is full makes direct hosts wait their turn, but drops what is relayed.
The host asks again about once a second, and gets in only if that instant happens to have room.
`control`: the same load, with the host's own path intact.
"""

import asyncio
import contextlib
import sys
from asyncio import sleep

from rigs.load import MIB, Vm, main


async def scenario(w):
    await w.up(hosts=7, capacity="1G", fuse=True)
    await Vm().create(w, "light", 6, MIB, host="h1", target="n1", depth=1, iops=5, sizes="4096:1", trim=0, read=100)
    heavy = await asyncio.gather(
        *[
            Vm().create(
                w,
                f"v{i}",
                16,
                2 * MIB,
                host=h,
                target="n1",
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
    await sleep(5)
    with contextlib.nullcontext() if "control" in sys.argv else w.cut("h1", ["n1"]):
        await sleep(45)
    w.say(
        "longest waits: "
        + ", ".join(f"{v.name} {max(max(e['worst'], e['oldest']) for e in v.ticks):.1f} s" for v in w.vms)
    )
    w.tell(w.nodes, {"rate": 0, "flush": 0})
    w.ending = True
    await asyncio.gather(*[v.halt() for v in w.vms])


main(scenario)
