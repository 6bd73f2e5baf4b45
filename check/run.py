"""One run: boot the VMs, migrate them while faults happen, then read everything back."""

import asyncio
import random

from .apart import VmApart
from .faults import CRASHES, FILLING, Nemesis
from .fill import Fill
from .judge import aims
from .loads import HEAVY, LIGHT, RELAY, VHOST
from .snapshots import Album
from .tenant import Tenant
from .vm import Vm, detach_and_delete
from .watch import Watch


async def run(options, api, recorder, cluster=None):
    """With no `cluster` to hurt, the faults are someone else's to cause."""
    hosts = [host.name for host in cluster.hosts] if cluster else options.hosts
    stopping, seconds = asyncio.Event(), options.minutes * 60
    prefix = f"check{options.seed}"
    tenants = [f"{prefix}-tenant"] if options.heavy else []
    if options.heavy:
        await _fill(f"{prefix}-image", options.fill_mib, hosts[0], api, recorder, cluster)
    async with asyncio.TaskGroup() as tasks:
        shared = dict(api=api, recorder=recorder, tasks=tasks, think_s=options.think_ms / 1000)
        vms = [Vm(f"{prefix}-vm{index}", LIGHT, 2 + index % 2, hosts,
                  random.Random(f"{options.seed}/{index}"), **shared)
               for index in range(options.vms)]
        vms += [VmApart(f"{prefix}-{load.name}{index}", load, 2, hosts,
                        random.Random(f"{options.seed}/heavy/{index}"), **shared)
                for index, load in enumerate(HEAVY if options.heavy else ())]
        vhosts = [Vm(f"{prefix}-vhost{index}", VHOST, 2, hosts,
                     random.Random(f"{options.seed}/vhost/{index}"), **shared)
                  for index in range(options.vhost_vms)]
        relay = VmApart(f"{prefix}-relay", RELAY, 3, hosts,
                        random.Random(f"{options.seed}/relay"), **shared)
        vms += [*vhosts, relay]
        await asyncio.gather(*(vm.boot() for vm in vms))
        watch = Watch(api, recorder, [disk.name for vm in vms for disk in vm.disks], tenants)
        tasks.create_task(watch.run(stopping))
        for vm in vms + [Tenant(name, hosts, random.Random(name), **shared) for name in tenants]:
            tasks.create_task(vm.run(stopping))
        pictured = vms[:options.vms // 2] + vhosts[::2]  # Having none is another path.
        has_room = not set(FILLING) & set(options.faults)  # A clone can't fill without it.
        albums = [Album(vm, hosts, random.Random(vm.name), api, watch if has_room else None)
                  for vm in pictured]
        for album in albums:
            tasks.create_task(album.run(stopping))

        def newcomer():
            name = f"{prefix}-new{len(vms)}"
            vms.append(Vm(name, LIGHT, 3, hosts, random.Random(name), **shared))
            watch.passing += [disk.name for disk in vms[-1].disks]
            return vms[-1]

        if cluster:
            nemesis = Nemesis(cluster, api, watch, recorder, newcomer, random.Random(options.seed),
                              albums)
            await nemesis.run(options.faults, seconds)
        else:
            await _await_faults("The load", seconds, watch)
        stopping.set()
    await asyncio.gather(*(each.read_back() for each in vms + albums))
    await watch.note_histories()
    if cluster:
        await watch.note_orders(cluster.controllers[0].orders())
    if options.heavy:
        await _read_from_each_replica(vms + albums, api, watch, recorder, rounds=2)
    await asyncio.gather(*(each.clear() for each in (*albums, relay)))
    if cluster:
        await watch.wait_no_snapshots()


async def _fill(name, mib, host, api, recorder, cluster):
    rng = random.Random(name)
    fill = Fill(name, mib, host, rng, api=api, recorder=recorder)
    await fill.boot()
    watch = Watch(api, recorder, [disk.name for disk in fill.disks])
    async with fill.writing():
        if cluster:
            with recorder.spell("aim", name=aims.DIRECT):
                await Nemesis(cluster, api, watch, recorder, None, rng).run(CRASHES, fill.seconds)
        else:
            await _await_faults("The fill", fill.seconds, watch)
    await watch.note_histories()
    if cluster:
        await watch.note_orders(cluster.controllers[0].orders())
    await _read_from_each_replica([fill], api, watch, recorder, rounds=1)
    await detach_and_delete(fill, api)


async def _await_faults(what, seconds, watch):
    print(f"{what} is running for {seconds:.0f} s.", flush=True)
    await asyncio.sleep(seconds)
    await watch.wait_healthy()


async def _read_from_each_replica(vms, api, watch, recorder, rounds):
    """Reads go to the target alone, so each node is drained in turn to pass the targets round."""
    for node in await watch.nodes() * rounds:
        await watch.wait_healthy()
        targets = await watch.drain(node)
        await asyncio.gather(*(vm.read_back() for vm in vms))
        recorder.add("read_back", targets=targets)
        await api.require("POST", f"/nodes/{node}/undrain")
