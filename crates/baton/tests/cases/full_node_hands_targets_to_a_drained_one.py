#!/usr/bin/env python3
"""A node is drained, and then another fills. No target may go to the drained one while the third node is well and
has room.

A target that leaves a full node picks any follower that has room and is not sick. `control`: the same, but no node
fills.
"""

import asyncio
import collections
import sys
from asyncio import sleep

from rigs.load import MIB, Setup, Vm, main, now


async def scenario(w):
    await w.up(capacity="1G")
    await w.kill("n1")
    w.configure("n1", "capacity", (1024 if "control" in sys.argv else 300) * MIB)
    await w.start("n1")
    await sleep(3)
    vms = await asyncio.gather(
        *[
            Vm().create(w, f"v{i}", 8, MIB, target="n1", depth=4, iops=50, sizes="4096:1", trim=0, follow=False)
            for i in range(2)
        ]
    )
    filler = await Vm().create(
        w, "filler", 1, 500 * MIB, target="n3", depth=4, iops=0.1, sizes="262144:1", read=0, trim=0, hot=0
    )
    code, out = await w.cli("node", "drain", "n2")
    if code:
        raise Setup(out)
    await filler.set(**{**filler.load, "iops": 400})
    t0, seen = now(), collections.defaultdict(list)
    while now() - t0 < 25:
        for v in await asyncio.gather(*[w.look(d) for vm in vms for d in vm.disks]):
            if v and v["target"] == "n2":
                seen[v["name"]].append(now())
        await sleep(0.1)
    if seen:
        w.broke(
            "drained target",
            f"{len(seen)} of 16 targets went to the drained node, for up to "
            f"{max(t[-1] - t[0] for t in seen.values()):.1f} s",
        )
    w.ending = True
    await asyncio.gather(*[v.halt() for v in w.vms])
    await asyncio.gather(*[v.read_back(False) for v in vms])


main(scenario)
