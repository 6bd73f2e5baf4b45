"""One of everything that a catalog knows, to be compared before its loss and after its rebuild."""

import asyncio
import contextlib

from .loads import LIGHT
from .snapshots import Album
from .vm import Vm, detach_and_delete

SIZE = 1 << 20
FIT_IN_S = 9  # With the second that it has had, the 10 s of P4.


class Estate:
    def __init__(self, name, hosts, rng, *, api, recorder, watch):
        self._name, self._hosts, self._rng = name, hosts, rng
        self._api, self._recorder, self._watch = api, recorder, watch
        self._paths = []

    async def found(self):
        """Makes what a backup will have, and the cluster then won't."""
        name = f"{self._name}-gone"
        await self._create(name)
        await self._create(f"{self._name}-grown")
        await self._api.require("POST", "/snapshots", {"name": name, "volumes": [name]})
        await self._api.require(
            "POST", "/attachments", {"name": name, "host": self._hosts[0], "volumes": [name]})

    async def go_through(self, loss, is_host_away):
        """Awaits `loss` with a migration open, a snapshot exported and a clone attached."""
        async def survive(migration):
            self._paths.append(f"/migrations/{migration}")
            before = await self._look()
            await loss()
            after, returned = await self._look(), None
            if is_host_away:
                await asyncio.sleep(FIT_IN_S)
                returned = await self._look()
            self._recorder.add("inventory", before=before, after=after, returned=returned)
            await self._create(f"{self._name}-later")

        for kind in ("attachments", "snapshots", "volumes"):
            self._paths.append(f"/{kind}/{self._name}-gone")
            await self._api.require("DELETE", self._paths[-1])
        await self._api.require("PATCH", f"/volumes/{self._name}-grown", {"size_bytes": 2 * SIZE})
        await self._api.require("PATCH", f"/volumes/{self._name}-grown", {"limits": {"iops": 777}})
        async with asyncio.TaskGroup() as tasks, contextlib.AsyncExitStack() as opened:
            vm = Vm(self._name, LIGHT, 2, self._hosts, self._rng, api=self._api,
                    recorder=self._recorder, tasks=tasks, think_s=0.03)
            album = Album(vm, self._hosts, self._rng, self._api, self._watch)
            await vm.boot()
            vm.start()
            first = await album.take()
            await vm.move()
            second = await album.take()
            reads = [await opened.enter_async_context(viewing)
                     for viewing in (album.exported(second, first), album.cloned(first))]
            self._paths += [f"/attachments/{vm.name}", f"/volumes/{self._name}-grown",
                            *(f"/volumes/{disk.name}" for disk in vm.disks),
                            *(f"/snapshots/{name}" for name in album.kept),
                            *(f"/{kind}/{name}" for name in album.clones
                              for kind in ("volumes", "attachments"))]
            await vm.move(meanwhile=survive)
            await vm.move()
            await album.take()
            for read in (*reads, vm.halt, opened.aclose, album.read_back):
                await read()
        await vm.read_back()
        await album.clear()
        await detach_and_delete(vm, self._api)
        for what in ("grown", "later"):
            await self._api.require("DELETE", f"/volumes/{self._name}-{what}")

    async def _create(self, name):
        volume = await self._api.require("POST", "/volumes", {"name": name, "size_bytes": SIZE})
        self._recorder.add("created", name=name, id=volume["id"])

    async def _look(self):
        answers = await asyncio.gather(*(self._api.call("GET", path) for path in self._paths))
        return {path: {**answer, "status": status}
                for path, (status, answer) in zip(self._paths, answers)}
