"""What the faults are made of: ways to pick victims, to hurt them, and to record it."""

import asyncio
import contextlib
import random
import signal
from asyncio import sleep, to_thread

from .cluster import Process, cut
from .estate import Estate
from .fill import Fill
from .vm import detach_and_delete

LONG_S = 11.5  # Longer than the 10 s of P4, so that sitting a fault out can't pass.


class Means:
    def __init__(self, cluster, api, watch, recorder, newcomer, rng, albums=()):
        self._cluster, self._api, self._watch = cluster, api, watch
        self._recorder, self._newcomer, self._rng = recorder, newcomer, rng
        self._nodes, self._hosts, self._albums = cluster.nodes, cluster.hosts, albums
        # Damage may lie unnoticed, so only one node ever gets any: a good copy is always left.
        self._rotten = rng.choice(self._nodes)

    def _node(self):
        return self._rng.choice(self._nodes)

    def _host(self):
        return self._rng.choice(self._hosts)

    def _zone(self) -> list[Process]:
        zone = self._node().zone
        return [node for node in self._nodes if node.zone == zone]

    def _spares(self):
        racks = [node.rack for node in self._nodes]
        return [node for node in self._nodes if racks.count(node.rack) > 1]

    def _one_of_each_rack(self):
        shuffled = self._rng.sample(self._nodes, len(self._nodes))
        return list({node.rack: node for node in shuffled}.values())

    def _note_crash(self, process):
        if has_crashed := process.should_run and process.has_exited():
            self._recorder.add("crash", name=process.name, time=self._recorder.now(),
                               last_words=process.last_words())
        return has_crashed

    async def _revive_crashed(self):
        """The run has failed by now, but may have more to find."""
        for process in filter(self._note_crash, self._cluster.processes):
            if process is self._rotten:
                await to_thread(process.empty_disk)
            await process.start()

    async def _back_up(self, node):
        """Copies a disk, and lets the copy grow older than the 2 s that the catalog can tell."""
        async with self._killed([node]):
            await to_thread(node.copy_disk)
        await self._settle()
        await sleep(3)
        return node

    async def _hold(self, harm, seconds=None):
        async with harm as victims:
            await sleep(self._rng.choice((1, 3, LONG_S)) if seconds is None else seconds)
        return victims

    @contextlib.contextmanager
    def _outage(self, hosts=()):
        """Records a time that doesn't count toward the 10 s: for some hosts, or else for all."""
        start = self._recorder.now()
        yield
        for name in [host.name for host in hosts] or [None]:
            self._recorder.add("outage", start=start, end=self._recorder.now(), host=name)

    @contextlib.asynccontextmanager
    async def _killed(self, processes):
        for process in processes:
            self._note_crash(process)
            process.kill()
        yield processes
        await asyncio.gather(*(process.start() for process in processes))

    @contextlib.asynccontextmanager
    async def _full_devices(self, nodes, once_rebuilt=()):
        """Nodes are rebuilt on devices that are then kept full. They must heal afterwards."""
        async def keep_full(node):
            while not has_room.is_set():
                await to_thread(node.take_free_space)
                await sleep(0.02)
            await to_thread(node.give_space_back)

        async def give_room():
            has_room.set()
            await filling
            self._recorder.add("full_device", start=start, end=self._recorder.now())
            if len(nodes) > 1:
                self._recorder.add("no_room", start=start, end=self._recorder.now())

        for node in nodes:
            async with self._killed([node]):
                await to_thread(node.mount_device)
            await self._settle()
        for step in once_rebuilt:
            await step()
        start, has_room = self._recorder.now(), asyncio.Event()
        await asyncio.gather(*(to_thread(node.take_free_space) for node in nodes))
        filling = asyncio.gather(*map(keep_full, nodes))
        yield give_room
        if not has_room.is_set():
            await give_room()
        for node in nodes:
            await self._settle()
            async with self._killed([node]):
                await to_thread(node.unmount_device)

    @contextlib.asynccontextmanager
    async def _two_full_devices(self, vms=()):
        """Leaves no volume with room, once the image that it yields has used up what is in hand."""
        # It is thin, and must not wrap round before it is refused: overwrites need no new space.
        image = Fill(f"image-at-{self._recorder.now():.0f}", 1024, self._host().name, self._rng,
                     api=self._api, recorder=self._recorder)
        await image.boot()
        nodes = sorted(self._one_of_each_rack(), key=self._spares().count)[:2]
        async with self._full_devices(nodes, once_rebuilt=[vm.boot for vm in vms]) as give_room:
            yield nodes, image, give_room
            for vm in (image, *vms):  # The nodes have no capacity for them while they are rebuilt.
                await vm.read_back()
                await detach_and_delete(vm, self._api)

    async def _restart_agents_for(self, seconds):
        ends = self._recorder.now() + seconds
        while self._recorder.now() < ends:
            with self._outage([host := self._host()]):
                await self._hold(self._killed([host]), 0)
            await sleep(self._rng.uniform(1, 3))

    async def _hand_over(self, host: Process) -> None:
        if problem := await host.hand_over():
            self._recorder.add("unhealed", name=host.name, problem=problem)

    async def _lose_catalog(self, is_restored, absent=()):
        """The `absent` die just before the rebuild, which waits for any node among them. Sometimes
        the controller dies in it."""
        async def loss():
            await self._watch.note_histories()
            start = self._recorder.now()
            async with self._killed([controller]):
                await to_thread(controller.restore_disk if is_restored else controller.empty_disk)
            await sleep(self._rng.choice((1, 3, LONG_S)))
            _, said = await self._api.call("GET", "/status")
            status, _ = await self._api.attempt("GET", f"/volumes/{self._watch.volumes[0]}")
            async with contextlib.AsyncExitStack() as harms:
                if is_host_away:
                    harms.enter_context(self._outage(absent))
                await harms.enter_async_context(self._killed(absent))
                rebuild = asyncio.create_task(self._api.require("POST", "/catalog/rebuild"))
                if self._rng.random() < 0.3:
                    await sleep(0.3 * self._rng.random() ** 2)
                    await self._hold(self._killed([controller]), 0)
                if absent and not is_host_away:
                    await sleep(self._rng.choice((1, 3, LONG_S)))
                    assert not rebuild.done(), "the catalog was rebuilt without a node"
                    await harms.aclose()
                outcome = (await rebuild)["outcome"]
                self._recorder.add("catalog_loss", start=start, end=self._recorder.now(),
                                   status=status, problems=said.get("problems"), outcome=outcome)
            await self._settle()

        (controller,) = self._cluster.controllers
        is_host_away = any(process in self._hosts for process in absent)
        estate = Estate(f"estate-at-{self._recorder.now():.0f}",
                        [host.name for host in self._hosts], random.Random(self._rng.random()),
                        api=self._api, recorder=self._recorder, watch=self._watch)
        await estate.found()
        if is_restored:
            async with self._killed([controller]):
                await to_thread(controller.copy_disk)
        await estate.go_through(loss, is_host_away)
        return [controller, *absent]

    async def _settle(self):
        await sleep(1)
        await self._watch.wait_healthy()

    @contextlib.asynccontextmanager
    async def _paused(self, processes):
        for process in processes:
            process.signal(signal.SIGSTOP)
        yield processes
        for process in processes:
            process.signal(signal.SIGCONT)

    @contextlib.asynccontextmanager
    async def _cut(self, these, those=None, ways=(1, -1), harm="drop"):
        those = those or [process for process in self._cluster.processes if process not in these]
        await cut(*((these, those)[::way] for way in ways), harm=harm)
        yield these
        await cut()
