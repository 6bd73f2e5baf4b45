"""One run: boot the VMs, migrate them while faults happen, then read everything back."""

import asyncio
import random

from .apart import VmApart
from .faults import Nemesis
from .loads import HEAVY, LIGHT
from .tenant import Tenant
from .vm import Vm
from .watch import Watch


async def run(options, api, recorder, cluster=None):
    """With no `cluster` to hurt, the faults are someone else's to cause."""
    hosts = [host.name for host in cluster.hosts] if cluster else options.hosts
    stopping, seconds = asyncio.Event(), options.minutes * 60
    prefix = f"check{options.seed}"
    tenants = [f"{prefix}-tenant"] if options.heavy else []
    async with asyncio.TaskGroup() as tasks:
        shared = dict(api=api, recorder=recorder, tasks=tasks, think_s=options.think_ms / 1000)
        vms = [Vm(f"{prefix}-vm{index}", LIGHT, 2 + index % 2, hosts,
                  random.Random(f"{options.seed}/{index}"), **shared)
               for index in range(options.vms)]
        vms += [VmApart(f"{prefix}-{load.name}{index}", load, 2, hosts,
                        random.Random(f"{options.seed}/heavy/{index}"), **shared)
                for index, load in enumerate(HEAVY if options.heavy else ())]
        await asyncio.gather(*(vm.boot() for vm in vms))
        watch = Watch(api, recorder, [disk.name for vm in vms for disk in vm.disks], tenants)
        tasks.create_task(watch.run(stopping))
        for vm in vms + [Tenant(name, hosts, random.Random(name), **shared) for name in tenants]:
            tasks.create_task(vm.run(stopping))

        def newcomer():
            name = f"{prefix}-new{len(vms)}"
            vms.append(Vm(name, LIGHT, 3, hosts, random.Random(name), **shared))
            watch.passing += [disk.name for disk in vms[-1].disks]
            return vms[-1]

        if cluster:
            nemesis = Nemesis(cluster, api, watch, recorder, newcomer, random.Random(options.seed))
            await nemesis.run(options.faults, seconds)
        else:
            print(f"The load is running for {seconds:.0f} s.", flush=True)
            await asyncio.sleep(seconds)
            await watch.wait_healthy()
        stopping.set()
    await asyncio.gather(*(vm.read_back() for vm in vms))
    await watch.note_histories()
    if options.heavy:
        await _read_from_each_replica(vms, api, watch, recorder)


async def _read_from_each_replica(vms, api, watch, recorder):
    """Reads go to the target alone, so each node is drained in turn to pass the targets round."""
    for node in await watch.nodes() * 2:
        await watch.wait_healthy()
        targets = await watch.drain(node)
        await asyncio.gather(*(vm.read_back() for vm in vms))
        recorder.add("read_back", targets=targets)
        await api.require("POST", f"/nodes/{node}/undrain")
