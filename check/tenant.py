"""Volumes that are created, grown, detached and deleted while the faults go on.

Each life is a VM of its own in the record, but all use one name in the API. So a new volume that
shows anything of a deleted one fails, and so does a guest that writes after its detach.
"""

import asyncio
import itertools

from .api import NO_ROOM, PATIENCE_S
from .guest import Guest
from .loads import LIGHT, Disk
from .payload import SECTOR

FIRST_SECTORS = 1021  # It grows from within a block.


class Tenant:
    load = LIGHT

    def __init__(self, name, hosts, rng, *, api, recorder, tasks, think_s):
        self.rng, self.think_s, self.recorder, self.tasks = rng, think_s, recorder, tasks
        self._api, self._hosts, self._in_api = api, hosts, name

    async def run(self, stopping):
        for life in itertools.count():
            if stopping.is_set():
                return
            try:
                await self.live(life)
            except RuntimeError as refusal:  # The run has failed, but may have more to find.
                self.recorder.add("cut_short", error=f"{self.name}: {refusal}")
                for guest in self._guests:
                    guest.stop()
                return

    async def live(self, life, before_growth=None):
        self.name = f"{self._in_api}-life-{life}"
        disk, volume = Disk(self.name, self.rng), f"/volumes/{self._in_api}"
        self.disks, self._guests = [disk], []
        hosts = self.rng.choices(self._hosts, k=2)
        for turn, host in enumerate(hosts):
            self.recorder.add("turn", vm=self.name, turn=turn, host=host, style="attach")
        await self._create()
        self.recorder.add("volume", name=disk.name, sectors=disk.sectors)
        first = await self._attach(0, hosts[0])
        await first.sweep("read", FIRST_SECTORS)
        await self._write_once(first)
        if before_growth:
            await before_growth()
        await self._api.require("PATCH", volume, {"size_bytes": disk.sectors * SECTOR})
        await first.sweep("read")
        first.may_write = True
        first.start()
        await first.has_written.wait()
        await asyncio.sleep(self.rng.uniform(0, 2))

        start = self.recorder.now()
        await self._api.require("DELETE", f"/attachments/{self._in_api}")
        self.recorder.add("call", step="detach", vm=self.name, turn=1, start=start,
                          end=self.recorder.now(), ok=True)
        second = await self._attach(1, hosts[1])
        second.may_write = True
        second.start()
        await asyncio.sleep(self.rng.uniform(0, 2))
        for guest in self._guests:
            guest.stop()
            await guest.task
        await Guest(self, 1, second.exports).sweep("read")
        await self._api.require("DELETE", f"/attachments/{self._in_api}")
        await self._api.require("DELETE", volume)

    async def _create(self):
        """A rack whose nodes are full can take no replica. The judge knows if that was so."""
        call = "POST", "/volumes", {"name": self._in_api, "size_bytes": FIRST_SECTORS * SECTOR}
        deadline = self.recorder.now() + PATIENCE_S
        while True:
            status, answer = await self._api.call(*call)
            if 200 <= status < 300:
                return
            if status != NO_ROOM or self.recorder.now() > deadline:
                raise RuntimeError(f"POST /volumes: {status} {answer}")
            self.recorder.add("refused_volume", time=self.recorder.now(), message=answer["message"])
            await asyncio.sleep(0.5)

    async def _write_once(self, guest):
        """A life with no acknowledged write would show nothing, so it waits out a lack of room."""
        deadline = self.recorder.now() + PATIENCE_S
        await guest.sweep("write", FIRST_SECTORS)
        while not guest.has_written.is_set() and self.recorder.now() < deadline:
            await asyncio.sleep(0.5)
            await guest.sweep("write", FIRST_SECTORS)

    async def _attach(self, turn, host):
        attachment = await self._api.require(
            "POST", "/attachments", {"name": self._in_api, "host": host, "volumes": [self._in_api]})
        self._guests.append(Guest(self, turn, {self.name: attachment["exports"][self._in_api]}))
        return self._guests[-1]
