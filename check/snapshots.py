"""Snapshots of a VM that writes and migrates, read through exports and clones, again and again."""

import asyncio
import contextlib
import itertools
from types import SimpleNamespace

from . import nbd
from .api import NO_ROOM, PATIENCE_S, is_final
from .guest import Guest
from .loads import LIGHT
from .payload import SECTOR

KEPT = 4


class Viewing:
    """A snapshot's disks as one export or one clone shows them. In the record it is a VM."""

    def __init__(self, name, vm, snapshot, way, host, exports, rng):
        self.name, self.rng = name, rng
        self.load, self.think_s, self.recorder = LIGHT, vm.think_s, vm.recorder
        self.disks = [SimpleNamespace(name=f"{name}/{disk.name}", sectors=disk.sectors)
                      for disk in vm.disks if disk.name in exports]
        self.recorder.add("turn", vm=name, turn=0, host=host, style="attach")
        self.recorder.add("viewing", vm=name, snapshot=snapshot, way=way, volumes=list(exports))
        self.guest = Guest(self, 0, {f"{name}/{volume}": uri for volume, uri in exports.items()})


class Album:
    """One VM's snapshots. The first is kept to the end, and so goes through every fault."""

    def __init__(self, vm, hosts, rng, api, watch=None):
        """With no `watch` to say when a clone has healed, it makes none."""
        self.vm, self._hosts, self._rng, self._api, self._watch = vm, hosts, rng, api, watch
        self._recorder, self._numbers = vm.recorder, itertools.count()
        self.kept, self.clones = [], []
        self._volumes, self._doubtful = [disk.name for disk in vm.disks], {}
        self.is_calling = asyncio.Event()

    async def run(self, stopping):
        try:
            while not stopping.is_set():
                await self._round()
        except RuntimeError as refusal:  # The run has failed, but may have more to find.
            self._recorder.add("cut_short", error=f"{self.vm.name}: {refusal}")

    async def read_back(self):
        await self._look_again()
        for name in self.kept:
            await self.export(name)

    async def clear(self):
        while self.kept:
            await self._delete(self.kept[0])

    async def take(self, may_give_up=False):
        """Returns its name, unless the caller gives up, and deletes it or looks again later."""
        name, start = self._name("snap"), self._recorder.now()
        self.is_calling.set()
        status, answer = await (self._api.attempt if may_give_up else self._api.call)(
            "POST", "/snapshots", {"name": name, "volumes": self._volumes})
        if may_give_up and not is_final(status, answer):
            is_deleted = self._rng.random() < 0.3
            self._recorder.add("given_up", name=name, start=start, is_deleted=is_deleted)
            if is_deleted:
                await self._api.require("DELETE", f"/snapshots/{name}")
            else:
                self._doubtful[name] = start
            return None
        if status == NO_ROOM:  # The judge knows if that was so.
            self._recorder.add("refused_snapshot", name=name, start=start, end=self._recorder.now())
            await asyncio.sleep(0.5)
            return None
        if not self._note(name, start, status, answer):
            return None
        self.kept.append(name)
        return name

    async def export(self, name, since=None):
        async with self.exported(name, since) as read:
            await read()

    @contextlib.asynccontextmanager
    async def exported(self, name, since=None):
        """Yields what reads the export whole, with its bitmap."""
        async def read():
            await self._viewing(name, "export", host, exports).guest.sweep("read")
            for disk in self.vm.disks:
                if since and disk.name in exports:
                    await self._note_bitmap(name, since, disk, exports[disk.name])

        host = self._rng.choice(self._hosts)
        body = {"host": host, **({"since": since} if since else {})}
        exports = (await self._api.require("POST", f"/snapshots/{name}/exports", body))["exports"]
        yield read
        await self._unexport(name, host)

    @contextlib.asynccontextmanager
    async def cloned(self, name):
        """Yields what reads a clone whole. Its front may be overwritten first, while it fills."""
        async def read():
            viewing = self._viewing(name, "clone", host, {disk.name: attachment["exports"][clone]})
            if front:
                await viewing.guest.sweep("write", front)
            await viewing.guest.sweep("read")

        clone, disk = self._name("clone"), self._rng.choice(self.vm.disks)
        host, front = self._rng.choice(self._hosts), self._rng.choice((0, 0, 3, 77, 2051))
        volume = await self._api.require(
            "POST", "/volumes", {"name": clone, "from": {"snapshot": name, "volume": disk.name}})
        self._recorder.add("created", name=clone, id=volume["id"])
        self.clones.append(clone)
        self._watch.passing.append(clone)
        attachment = await self._api.require(
            "POST", "/attachments", {"name": clone, "host": host, "volumes": [clone]})
        yield read
        await self._api.require("DELETE", f"/attachments/{clone}")
        await self._api.require("DELETE", f"/volumes/{clone}")
        self._watch.passing.remove(clone)
        self.clones.remove(clone)

    async def _round(self):
        rng = self._rng
        self.vm.is_pictured = True
        if rng.random() < 0.7:
            self.vm.is_moving.clear()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.vm.is_moving.wait(), 3)
        taken = []
        for _ in range(rng.randint(1, 3)):
            await asyncio.sleep(0.02 * rng.random() ** 3)
            taken.append(await self.take(may_give_up=rng.random() < 0.5))
        self.vm.is_pictured = False
        for name in filter(None, taken):
            await self.export(name, rng.choice((None, *self.kept[:self.kept.index(name)])))
        await self._look_again()
        if self.kept and rng.random() < 0.5:
            await self.export(rng.choice(self.kept))
        while len(self.kept) > KEPT:
            name = rng.choice(self.kept[1:])
            if self._watch and rng.random() < 0.3:
                async with self.cloned(name) as read:
                    await asyncio.gather(read(), self._delete(name))
            else:
                await self._delete(name)

    async def _look_again(self):
        """A call that was given up may turn out to have taken its snapshot, even after a 404."""
        for name in list(self._doubtful):
            status, answer = await self._api.call("GET", f"/snapshots/{name}")
            if status != 404 and self._note(name, self._doubtful.pop(name), status, answer):
                await self.export(name)
                await self._api.require("DELETE", f"/snapshots/{name}")

    def _note(self, name, start, status, answer):
        is_ok = 200 <= status < 300
        self._recorder.add("snapshot", name=name, vm=self.vm.name, volumes=self._volumes,
                           start=start, end=self._recorder.now(), ok=is_ok, status=status,
                           message=answer.get("message"))
        return is_ok

    async def _delete(self, name):
        self.kept.remove(name)
        await self._api.require("DELETE", f"/snapshots/{name}")

    async def _unexport(self, name, host):
        await self._api.require("DELETE", f"/snapshots/{name}/exports/{host}")

    async def _note_bitmap(self, name, since, disk, uri):
        deadline, context = self._recorder.now() + PATIENCE_S, f"qemu:dirty-bitmap:{since}"
        while True:
            result, dirty = await nbd.flagged(uri, context, disk.sectors * SECTOR, PATIENCE_S)
            if result != "closed" or self._recorder.now() > deadline:
                break
            await asyncio.sleep(0.05)
        self._recorder.add("bitmap", snapshot=name, since=since, volume=disk.name, result=result,
                           dirty=dirty)

    def _viewing(self, snapshot, way, host, exports):
        return Viewing(self._name("view"), self.vm, snapshot, way, host, exports, self._rng)

    def _name(self, what):
        return f"{self.vm.name}-{what}{next(self._numbers)}"
