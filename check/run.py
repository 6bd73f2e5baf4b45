"""One run: boot the VMs, migrate them while faults happen, then read everything back."""

import asyncio
import random

from .faults import Nemesis
from .vm import Vm
from .watch import Watch


async def run(options, api, recorder, cluster=None):
    """With no `cluster` to hurt, the faults are someone else's to cause."""
    hosts = [host.name for host in cluster.hosts] if cluster else options.hosts
    stopping, seconds = asyncio.Event(), options.minutes * 60
    async with asyncio.TaskGroup() as tasks:
        vms = [Vm(f"check{options.seed}-vm{index}", 2 + index % 2, hosts,
                  random.Random(f"{options.seed}/{index}"),
                  api=api, recorder=recorder, tasks=tasks, think_s=options.think_ms / 1000)
               for index in range(options.vms)]
        await asyncio.gather(*(vm.boot() for vm in vms))
        watch = Watch(api, recorder, [disk.name for vm in vms for disk in vm.disks])
        tasks.create_task(watch.run(stopping))
        for vm in vms:
            tasks.create_task(vm.run(stopping))
        if cluster:
            nemesis = Nemesis(cluster, api, watch, recorder, random.Random(options.seed))
            await nemesis.run(options.faults, seconds)
        else:
            print(f"The load is running for {seconds:.0f} s.", flush=True)
            await asyncio.sleep(seconds)
            await watch.wait_healthy()
        stopping.set()
    await asyncio.gather(*(vm.read_back() for vm in vms))
    await watch.note_histories()
