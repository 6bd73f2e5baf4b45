#!/usr/bin/env python3
"""A rebooted node is in touch with one peer for 5 s, and then with the other. It has heard from each, so I/O must go
on.

`control`: the second peer returns 3 s before the first goes.
"""

import sys
from asyncio import sleep

from rigs.load import MIB, Vm, main


async def scenario(w):
    await w.up(capacity="1G")
    [await Vm().create(w, f"on-{n}", 2, MIB, target=n, depth=2, iops=20, sizes="4096:1", trim=0) for n in w.nodes]
    await sleep(2)
    await w.kill("n3")
    w.reboot("n3")
    await sleep(1)
    with w.paused("n1"):
        await w.start("n3")
        await sleep(5)
        if "control" not in sys.argv:
            await w.kill("n2")
            await sleep(1)
    if "control" in sys.argv:
        await sleep(3)
        await w.kill("n2")
    await sleep(18)
    w.say((await w.cli("status"))[1][-900:])
    await w.finish()


main(scenario)
