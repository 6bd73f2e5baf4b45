#!/usr/bin/env python3
"""One node is dead, and the other two drives are the limit of the load, so that a write takes about 3 s.
`finish` must move a VM's disks within 10 s, however often it is repeated.

The controller waits 2.5 s for each record, and a repeated call commits its first record anew.
`control`: the same, with drives that are twice as quick.
"""

import asyncio
import sys
from asyncio import sleep

from rigs.load import MIB, Vm, main, now

o = {k: int(v) for k, v in (a.split("=") for a in sys.argv if "=" in a)}


async def scenario(w):
    await w.up(hosts=4, capacity="1G", fuse=True)
    heavy = await asyncio.gather(
        *[
            Vm().create(
                w,
                f"v{i}",
                12,
                2 * MIB,
                host=h,
                target=["n2", "n3"][i % 2],
                fill=True,
                depth=4,
                iops=0.1,
                sizes="262144:1",
                read=o.get("read", 0),
                trim=0,
                hot=0,
                follow=False,
            )
            for i, h in enumerate(w.hosts)
        ]
    )
    light = await Vm().create(
        w, "light", 3, MIB, host="h1", target="n2", depth=1, iops=5, sizes="4096:1", trim=0, follow=False
    )
    a = await w.must("POST", "/migrations", {"id": "m", "attachment": "light", "to": "h2", "hold_writes": True})
    await light.sweep_one(light.owner)
    await light.mode(light.owner, 0)
    light.owner.doubted = now()
    new = await light.open("h2", [a["exports"][d] for d in light.disks], "held")
    new.id = "m"
    if o.get("dead", 1):
        await w.kill("n1")
        await sleep(1)
    w.tell(
        w.nodes,
        {"volatile": False, "rate": o.get("rate", 25) * (2e6 if "control" in sys.argv else 1e6), "flush": 0.001},
    )
    for v in heavy:
        await v.set(**{**v.load, "iops": 0})
    await sleep(10)
    t0, wrote = now(), 0
    await light.mode(new, 2)
    while now() - t0 < 30:
        status, answer = await w.call("POST", "/migrations/m/finish", patience=0)
        w.say(f"finish: {status} {answer.get('message', '')}")
        if new.wrote.is_set() and not wrote:
            wrote = now() - t0
            w.say(f"the destination has written, after {wrote:.1f} s")
        if status == 200:
            break
    took, io = now() - t0, max(max(e["worst"], e["oldest"]) for v in heavy for e in v.ticks)
    w.say(f"no read or write has waited for over {io:.1f} s")
    if took > 10:
        w.broke("slow call", f"finish got {status} after {took:.1f} s, while I/O waited for at most {io:.1f} s")
    w.tell(w.nodes, {"rate": 0, "flush": 0})
    w.ending = True
    await w.must("POST", "/migrations/m/finish")
    light.owner = new
    await asyncio.gather(*[v.halt() for v in w.vms])
    await asyncio.gather(*[v.read_back(False) for v in w.vms])


main(scenario)
