"""The faults. Each starts from a healthy cluster, and all but one keep within docs/LIMITS.md."""

import asyncio
import contextlib
import itertools
import os
import random
from asyncio import sleep, to_thread

from .cluster import Process
from .fill import Fill
from .judge import aims
from .loads import CHURN, TRIMMER
from .means import LONG_S, Means
from .tenant import Tenant
from .vm import Vm, detach_and_delete

GLITCH_S = 3
GRACE_S = 25
POLICED = "limit rate over 5 mbytes/second burst 1 mbytes drop"
FAULTS = {}
CRASHES = ("restart-node", "restart-node", "kill-all-nodes", "kill-everything")
# Most of these are long, and would crowd the others out of a short run.
SECOND_DECK = ("empty-every-disk", "terminate-node", "replace-authority", "spoil-snapshots",
               "empty-catalog", "old-catalog", "lose-catalog-and-node", "lose-catalog-and-agent",
               "hand-over-agents", "hand-over-in-outage", "crash-in-handover", "hover-at-full")
FILLING = ("fill-device", "fill-device-and-kill-node", "fill-two-devices", "move-while-full",
           "hover-at-full")
HEAVY_ONLY = ("lossy-node", "stutter-node", "narrow-link", "lose-file", "shorten-file",
              "fill-device", "fill-device-and-kill-node", "fill-two-devices", "miss-creation",
              "outlast-grace", "lose-claims-answer", "grow-unheard", "move-while-full",
              "crash-loop-agent", "delay-old-agent", "narrow-targets-link", "hover-at-full")
ZONES_ONLY = ("kill-zone", "drain-zone", "destroy-zone-in-move")


def fault(most_changes):
    """Registers a fault, with the target changes that it may cause a volume (None: any)."""
    def register(method):
        FAULTS[method.__name__.replace("_", "-")] = method, most_changes
        return method
    return register


class Nemesis(Means):
    async def run(self, names, seconds):
        """Deals the faults from two shuffled decks in turn, so all come before any comes twice."""
        deadline, deck = self._recorder.now() + seconds, []
        decks = itertools.cycle(filter(None, ([name for name in names if name not in SECOND_DECK],
                                              [name for name in names if name in SECOND_DECK])))
        epochs = await self._watch.wait_healthy()
        while epochs and self._recorder.now() < deadline:
            deck = deck or self._rng.sample(cards := next(decks), len(cards))
            epochs = await self._inflict(deck.pop(), epochs)

    async def _inflict(self, name, epochs):
        method, most_changes = FAULTS[name]
        start = self._recorder.now()
        print(f"{start:6.1f} s  {name}", flush=True)
        victims = await method(self)
        await sleep(1)
        await self._revive_crashed()
        after = await self._watch.wait_healthy()
        self._recorder.add("fault", name=name, victims=[victim.name for victim in victims],
                           start=start, end=self._recorder.now(), most_changes=most_changes,
                           before=epochs, after=after)
        await self._revive_crashed()
        if after:
            await to_thread(self._rotten.delete_damaged)
        for node in self._nodes:
            counters = await to_thread(node.counters)
            self._recorder.add("counters", node=node.name, time=self._recorder.now(), **{
                name: counters[f"baton_node_{name}_total"] if counters else 0
                for name in ("halts", "replica_panics", "damaged_blocks", "quarantines",
                             "direct_blocks", "written_back_blocks")})
        return after

    @fault(0)
    async def nothing(self) -> list[Process]:
        await sleep(LONG_S)
        return []

    # One node, or one rack.

    @fault(1)
    async def kill_node(self):
        return await self._hold(self._killed([self._node()]))

    @fault(1)
    async def restart_node(self):
        return await self._hold(self._killed([self._node()]), 0)

    @fault(1)
    async def pause_node(self):
        return await self._hold(self._paused([self._node()]))

    @fault(1)
    async def cut_rack(self):
        rack = self._node().rack
        return await self._hold(self._cut([node for node in self._nodes if node.rack == rack]))

    @fault(1)
    async def cut_node_one_way(self):
        return await self._hold(self._cut([self._node()], ways=[self._rng.choice((1, -1))]))

    @fault(1)
    async def flap_link(self):
        one, other, _ = self._one_of_each_rack()
        for _ in range(4):
            await self._hold(self._cut([one], [other]), self._rng.uniform(0.2, 1))
            await sleep(self._rng.uniform(0.1, 0.6))
        return [one, other]

    @fault(1)
    async def kill_node_and_controller(self):
        return await self._hold(self._killed([self._node(), *self._cluster.controllers]))

    @fault(1)
    async def lossy_node(self):
        percent = self._rng.choice((2, 10, 30))
        lossy = self._cut([self._node()], harm=f"numgen random mod 100 < {percent} drop")
        return await self._hold(lossy, LONG_S)

    @fault(1)
    async def stutter_node(self):
        """It is never silent for long, but runs only a tenth of the time, and falls behind."""
        node, ends = self._node(), self._recorder.now() + LONG_S
        while self._recorder.now() < ends:
            await self._hold(self._paused([node]), self._rng.uniform(0.05, 0.3))
            await sleep(0.02)
        return [node]

    @fault(1)  # The drain.
    async def narrow_link(self):
        """It is a follower, and gets a tenth of what is sent. The others must do without it."""
        node = self._node()
        await self._watch.drain(node.name)
        await self._hold(self._cut([node], ways=[-1], harm=POLICED), LONG_S)
        await self._api.require("POST", f"/nodes/{node.name}/undrain")
        return [node]

    @fault(None)  # Each drain moves targets too.
    async def narrow_targets_link(self):
        """The same link, under a node that is the target of nearly all its volumes."""
        await self._watch.pile_targets((node := self._node()).name)
        return await self._hold(self._cut([node], ways=[-1], harm=POLICED), LONG_S)

    @fault(None)
    async def miss_creation(self):
        """A VM gets new disks while a node is away. That node must then stand in for another."""
        absent, lost, _ = self._one_of_each_rack()
        rack = [node for node in self._nodes if node.rack == absent.rack]
        vm, stopping = self._newcomer(), asyncio.Event()
        async with contextlib.AsyncExitStack() as later:
            with contextlib.ExitStack() as outage:
                async with self._rng.choice((self._killed, self._cut))(rack):
                    await vm.boot()
                    running = vm.tasks.create_task(vm.run(stopping))
                    await sleep(self._rng.uniform(0, 2))
                    outage.enter_context(self._outage())
                    await later.enter_async_context(self._killed([lost]))
                    if self._rng.random() < 0.5:
                        rest = [node for node in self._nodes if node not in (lost, *rack)]
                        await self._hold(self._killed(rest), 0)
            await sleep(LONG_S)
        stopping.set()
        await running
        return [*rack, lost]

    # One zone.

    @fault(1)
    async def kill_zone(self) -> list[Process]:
        return await self._hold(self._killed(self._zone()))

    @fault(1)
    async def drain_zone(self) -> list[Process]:
        path = f"/zones/{(nodes := self._zone())[0].zone}"
        await self._watch.drain_all(path, {node.name for node in nodes})
        await self._hold(self._killed(nodes))
        await self._api.require("POST", f"{path}/undrain")
        return nodes

    @fault(None)
    async def destroy_zone_in_move(self) -> list[Process]:
        """A node's replicas are being moved away, as every disk of some zone is emptied."""
        holders = await self._watch.nodes()
        if not (spares := [node for node in self._spares() if node.name in holders]):
            raise RuntimeError("no zone has a node to spare")
        leaving, lost = self._rng.choice(spares), self._zone()
        await self._api.require("POST", f"/nodes/{leaving.name}/remove")
        await self._watch.wait_moving(leaving.name)
        await sleep(self._rng.uniform(0, 0.3))
        async with self._killed(lost):
            status, said = await self._api.call("POST", f"/nodes/{leaving.name}/undrain")
            assert status in (200, 409), said
            for node in lost:
                await to_thread(node.empty_disk)
            await sleep(self._rng.choice((1, LONG_S)))
        if status == 409:  # Its last replica had just left.
            await self._join_anew(leaving)
        return [leaving, *lost]

    # Disks.

    @fault(1)
    async def empty_disk(self):
        async with self._killed([self._node()]) as (node,):
            await to_thread(node.empty_disk)
        return [node]

    @fault(None)
    async def empty_every_disk(self):
        """One after another, so that no copy is left of a snapshot but those that were rebuilt."""
        for node in self._rng.sample(self._nodes, len(self._nodes)):
            async with self._killed([node]):
                await to_thread(node.empty_disk)
            await self._settle()
        return self._nodes

    @fault(2)  # It is killed twice.
    async def old_disk(self):
        node = await self._back_up(self._node())
        async with self._killed([node]):
            await to_thread(node.restore_disk)
        return [node]

    @fault(None)
    async def old_disk_beside_laggard(self):
        """The only replica with the latest writes is silent. The other two must not go on."""
        old, laggard, witness = self._one_of_each_rack()
        await self._back_up(old)
        async with contextlib.AsyncExitStack() as later:
            async with self._paused([laggard]):
                await sleep(2)
                later.enter_context(self._outage())
                await later.enter_async_context(self._paused([witness]))
                async with self._killed([old]):
                    await to_thread(old.restore_disk)
            await sleep(GLITCH_S)
        return [old, laggard, witness]

    @fault(None)  # A target with a damaged disk may hand over at any time.
    async def flip_bits(self):
        await to_thread(self._rotten.flip_bits, self._rng, 500)
        await sleep(2)
        return [self._rotten]

    @fault(None)
    async def flip_bits_while_down(self):
        async with self._killed([self._rotten]):
            await to_thread(self._rotten.flip_bits, self._rng, 500)
        return [self._rotten]

    @fault(None)
    async def lose_file(self):
        self._rotten.some_file(self._rng).unlink()
        await sleep(self._rng.choice((0, 2)))
        return await self._hold(self._killed([self._rotten]), 0)

    @fault(None)
    async def shorten_file(self):
        """Reads of it come up short, first in the running node and then in a restarted one."""
        path = self._rotten.some_file(self._rng)
        os.truncate(path, int(path.stat().st_size * self._rng.random()))
        await sleep(GLITCH_S)
        return await self._hold(self._killed([self._rotten]), 0)

    @fault(None)
    async def fill_device(self):
        """The other two replicas have room, so no guest may notice."""
        async with self._full_devices([node := self._node()]):
            await sleep(LONG_S)
            await self._hold(self._killed([node]), 0)
            await sleep(GLITCH_S)
        return [node]

    @fault(None)
    async def fill_device_and_kill_node(self):
        """Writes may be held or refused, but no more than that, and must resume by themselves."""
        async with self._full_devices([full := self._node()]):
            await sleep(self._rng.choice((0, GLITCH_S)))
            other = self._rng.choice([node for node in self._nodes if node.rack != full.rack])
            start = self._recorder.now()
            with self._outage():
                await self._hold(self._killed([other]), 2 * GLITCH_S)
            self._recorder.add("no_room", start=start, end=self._recorder.now())
            await sleep(LONG_S)
        return [full, other]

    @fault(None)
    async def fill_two_devices(self):
        """An image uses up what the two had in hand. Trims go on, even of part of a block."""
        async with self._two_full_devices() as (nodes, image, give_room):
            async with image.writing():
                with self._recorder.spell("aim", name=aims.NO_ROOM):
                    await image.until_refused()
                with self._outage():
                    await sleep(LONG_S)
                    await give_room()
        return nodes

    @fault(None)
    async def hover_at_full(self) -> list[Process]:
        """Nothing fails, but the nodes have room only by turns. No target may chase it."""
        heap = Fill(f"heap-at-{self._recorder.now():.0f}", 3072, self._host().name, self._rng,
                    api=self._api, recorder=self._recorder, load=CHURN)
        await heap.boot()
        with self._recorder.spell("no_room"), self._recorder.spell("full_device"):
            async with heap.writing():
                with self._recorder.spell("aim", name=aims.NO_ROOM):
                    await heap.until_refused()
                await sleep(2 * LONG_S)
            await heap.read_back()
            await detach_and_delete(heap, self._api)
            await sleep(GLITCH_S)
        await self._watch.note_histories()  # Later changes would push these out.
        return []

    @fault(None)
    async def move_while_full(self):
        """VMs trim behind refused writes and never stop moving, while agents restart.

        The lack of room is no outage, since reads, trims and changes of owner go on.
        """
        name, hosts = f"trimmer-at-{self._recorder.now():.0f}", [host.name for host in self._hosts]
        vms = [Vm(f"{name}-{disks}", TRIMMER, disks, hosts, random.Random(self._rng.random()),
                  api=self._api, recorder=self._recorder, tasks=None, think_s=0.02)
               for disks in (1, 2)]
        stopping = asyncio.Event()
        async with self._two_full_devices(vms) as (nodes, image, give_room):
            async with asyncio.TaskGroup() as tasks:
                async with image.writing():
                    await image.until_refused()
                    for vm in vms:
                        vm.tasks = tasks
                        tasks.create_task(vm.run(stopping))
                    with self._recorder.spell("aim", name=aims.CAUGHT_TRIM):
                        await self._restart_agents_for(LONG_S)
                        for _ in range(4):  # Room comes for a moment, until it is taken again.
                            for node in self._rng.sample(nodes, self._rng.choice((1, 2))):
                                await to_thread(node.give_space_back)
                            await self._restart_agents_for(GLITCH_S)
                await give_room()
                await sleep(GLITCH_S)
                stopping.set()
        return nodes

    @fault(None)
    async def crash_during_rebuild(self):
        """A replica that is being rebuilt is no part of a majority, so I/O may be held."""
        emptied, other, _ = self._one_of_each_rack()
        async with self._killed([emptied]):
            await to_thread(emptied.empty_disk)
        await sleep(self._rng.uniform(0, 0.6))
        with self._outage():
            return [emptied, *await self._hold(self._killed([other]), 1)]

    # Maintenance.

    @fault(1)
    async def drain_and_restart(self):
        node = self._node()
        status, _ = await self._api.call("POST", f"/nodes/{node.name}/drain")
        if status == 409:  # It hasn't yet heard that all is healthy again.
            return []
        await sleep(1)
        await self._hold(self._killed([node]), 0.5)
        await self._api.require("POST", f"/nodes/{node.name}/undrain")
        return [node]

    @fault(1)
    async def retire_dead_node(self):
        """Its replicas are rebuilt on another node of its rack. It returns with the stale ones,
        which is in vain, and then joins anew."""
        if not (spares := self._spares()):
            return []
        async with self._killed([self._rng.choice(spares)]) as (node,):
            await self._api.require("POST", f"/nodes/{node.name}/remove")
            await self._settle()
        await self._join_anew(node)
        return [node]

    async def _join_anew(self, node: Process) -> None:
        await self._watch.wait_removed(node.name)
        await sleep(GLITCH_S)
        async with self._killed([node]):
            invitation = await self._api.require(
                "POST", "/invitations", {"name": node.name, "roles": ["node"], "again": True})
            await to_thread(node.join_anew, invitation["token"])

    @fault(1)
    async def outlast_grace(self):
        """The same, with no operator."""
        if not (spares := self._spares()):
            return []
        async with self._killed([self._rng.choice(spares)]) as nodes:
            await sleep(GRACE_S)
            await self._watch.wait_healthy()
        return nodes

    @fault(1)
    async def terminate_node(self):
        """It gets SIGTERM with no drain, and must end by itself."""
        (node := self._node()).terminate()
        if not await to_thread(node.has_exited, LONG_S):
            self._recorder.add("unhealed", name=node.name, problem="it outlived its SIGTERM")
        return await self._hold(self._killed([node]))

    @fault(0)
    async def replace_authority(self):
        """Every member gets a new certificate, and then makes each of its connections again."""
        old = (await self._api.require("GET", "/authority"))["number"]
        await self._api.require("POST", "/authority/replace", {"number": old})
        await self._watch.wait_retired(old)
        await sleep(LONG_S)
        return []

    @fault(0)
    async def hand_over_agents(self) -> list[Process]:
        """That is no outage: every connection stays open, and every request is answered."""
        for host in self._rng.choices(self._hosts, k=12):
            await self._hand_over(host)
            await sleep(self._rng.random() ** 3)
        return self._hosts

    @fault(None)
    async def hand_over_in_outage(self) -> list[Process]:
        """What the agents have sent waits in two paused nodes, and arrives after the handover."""
        async with asyncio.TaskGroup() as tasks:
            with self._outage():
                async with self._paused(self._one_of_each_rack()[:2]) as nodes:
                    await sleep(self._rng.random())
                    for host in self._hosts:
                        tasks.create_task(self._hand_over(host))
                    await sleep(self._rng.uniform(0, 2))
        return [*nodes, *self._hosts]

    @fault(0)
    async def crash_in_handover(self) -> list[Process]:
        for host in self._hosts:
            handover = asyncio.create_task(host.hand_over())
            await sleep(0.2 * self._rng.random() ** 2)
            with self._outage([host]):
                await self._hold(self._killed([host]), 0)
            await handover
            await sleep(1)
        return self._hosts

    @fault(0)
    async def spoil_snapshots(self):
        """The controller, or the VM's agent, dies just as a snapshot is asked for."""
        for album in self._rng.choices(self._albums, k=8) if self._albums else ():
            album.is_calling.clear()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(album.is_calling.wait(), GLITCH_S)
            await sleep(0.02 * self._rng.random() ** 2)
            if self._rng.random() < 0.5:
                await self._hold(self._killed(self._cluster.controllers), 0)
            else:
                with self._outage(hosts := [h for h in self._hosts if h.name == album.vm.host]):
                    await self._hold(self._killed(hosts), 0)
        return [*self._cluster.controllers, *self._hosts]

    # The catalog.

    @fault(0)
    async def empty_catalog(self):
        return await self._lose_catalog(is_restored=False)

    @fault(0)
    async def old_catalog(self):
        return await self._lose_catalog(is_restored=True)

    @fault(1)
    async def lose_catalog_and_node(self):
        return await self._lose_catalog(self._rng.random() < 0.5, [self._node()])

    @fault(0)
    async def lose_catalog_and_agent(self):
        return await self._lose_catalog(self._rng.random() < 0.5, [self._host()])

    # No majority.

    @fault(None)
    async def kill_two_nodes(self):
        with self._outage():
            async with self._killed(self._one_of_each_rack()[:2]) as nodes:
                await sleep(GLITCH_S)
                _, status = await self._api.call("GET", "/status")
                self._recorder.add("status", time=self._recorder.now(),
                                   health=status.get("health"), problems=status.get("problems"))
        return nodes

    @fault(None)
    async def kill_all_nodes(self):
        with self._outage():
            return await self._hold(self._killed(self._nodes), 0.5)

    @fault(None)
    async def kill_everything(self):
        with self._outage(), self._outage(self._hosts):
            return await self._hold(self._killed(self._cluster.processes), 0.5)

    # What must move no target.

    @fault(0)
    async def cut_everything(self):
        everything = self._cluster.processes
        with self._outage():
            return await self._hold(self._cut(everything, everything), GLITCH_S)

    @fault(0)
    async def cut_all_hosts(self):
        with self._outage():
            return await self._hold(self._cut(self._hosts), GLITCH_S)

    @fault(0)
    async def cut_host_from_node(self):
        node = self._node()
        return [node, *await self._hold(self._cut([self._host()], [node]), LONG_S)]

    @fault(0)
    async def lose_claims_answer(self):
        """A destination hears nothing of its first writes until its VM has moved on."""
        @contextlib.asynccontextmanager
        async def deafened(name):
            deaf.extend(host for host in self._hosts if host.name == name)
            with self._recorder.spell("cut_off", host=name):
                async with self._cut(self._nodes, deaf[-1:], ways=[1]):
                    yield
                    await sleep(self._rng.uniform(0, 1.5))

        vm, deaf = self._newcomer(), []
        await vm.boot()
        vm.start()
        for _ in range(4):
            await vm.move_twice(deafened)
            await sleep(2)
        await vm.halt()
        return deaf

    @fault(0)
    async def kill_agent(self):
        host = self._host()
        with self._outage([host]):
            return await self._hold(self._killed([host]), self._rng.choice((0, 2)))

    @fault(0)
    async def crash_loop_agent(self):
        """Its runs are so short that some die while they open their sessions."""
        with self._outage([host := self._host()]):
            for _ in range(12):
                await self._hold(self._killed([host]), 0)
                await sleep(0.4 * self._rng.random() ** 3)
        return [host]

    @fault(0)
    async def delay_old_agent(self):
        """What it sent last stays in the network, and arrives once its next run is at work."""
        for host in self._hosts:
            with host.connections_kept() as pairs:  # Else the kernel would discard it.
                ports = ", ".join(f"{a} . {b}, {b} . {a}" for a, b in pairs)
                harm = f"tcp sport . tcp dport {{ {ports} }} drop"
                async with self._cut([host], self._nodes, harm=harm):
                    with self._outage([host]):
                        await sleep(self._rng.uniform(0.02, 0.15))
                        await self._hold(self._killed([host]), 0)
                    await sleep(self._rng.uniform(0.1, 0.6))
                await sleep(2)
        return self._hosts

    @fault(0)
    async def pause_agent(self):
        """Its VMs are moved away meanwhile, so it wakes as a zombie with writes in flight."""
        host = self._host()
        with self._outage([host]):
            return await self._hold(self._paused([host]), 10)

    @fault(0)
    async def kill_controller(self):
        for _ in range(3):
            await self._hold(self._killed(self._cluster.controllers), self._rng.random())
            await sleep(self._rng.random())
        return self._cluster.controllers

    @fault(0)
    async def pause_controller(self):
        return await self._hold(self._paused(self._cluster.controllers), GLITCH_S)

    @fault(0)
    async def grow_unheard(self):
        """A volume grows while no host hears the controller. Its next connection must see that."""
        async def deafen():
            tasks.create_task(self._hold(self._cut(self._hosts, controllers), GLITCH_S))
            await sleep(self._rng.uniform(0.3, 2))

        controllers, hosts = self._cluster.controllers, [host.name for host in self._hosts]
        async with asyncio.TaskGroup() as tasks:
            await Tenant(f"grown-at-{self._recorder.now():.0f}", hosts, self._rng, api=self._api,
                         recorder=self._recorder, tasks=tasks, think_s=0.03).live(0, deafen)
        return controllers

    @fault(0)
    async def false_reports(self):
        for volume, epoch in (await self._watch.wait_healthy() or {}).items():
            await asyncio.gather(*(
                self._api.require("POST", f"/volumes/{volume}/republish",
                                  {"host": host.name, "epoch": reported})
                for host in self._hosts for reported in [epoch, max(epoch - 1, 1)] * 8))
        return []
