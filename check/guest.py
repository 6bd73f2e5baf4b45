"""A scripted guest: one VM's I/O through one set of exports."""

import asyncio
import contextlib
import itertools
import os
import random

from . import nbd, payload, vhost
from .loads import LARGEST_REQUEST
from .payload import SECTOR

CONNECTIONS_PER_DISK = 2
PATIENCE_S = 120
CHANGES = ("write", "trim", "zero")

_ids = itertools.count(os.getpid() * 10**9)  # No two processes of a run share one.


class Guest:
    """It only reads until `may_write` is set, and no error stops it: that makes the zombies."""

    def __init__(self, vm, turn, exports):
        self.may_write = False
        self.wrote_at = 0.0  # When the latest write that succeeded was sent.
        self.has_written, self.has_lacked_room = asyncio.Event(), asyncio.Event()
        self._vm, self._turn, self.exports = vm, turn, exports
        self._recorder = vm.recorder
        self._rng = random.Random(vm.rng.random())
        self._pace = vm.load.pace(vm.think_s, self._rng)
        self._turnstile = asyncio.Lock() if vm.load.is_serial else contextlib.nullcontext()
        self._is_running, self._connections = True, {}
        self.task = None

    def start(self):
        self.task = self._vm.tasks.create_task(self._run())

    def stop(self):
        """Sends nothing more. `task` ends once all that was sent has been answered."""
        self._is_running = False

    def lose(self) -> None:
        """Stops one that has lost its disks. vhost-user-blk never answers it, so it is destroyed."""
        self.stop()
        if self._vm.load.is_vhost:
            for connection in self._connections.values():
                connection.close()

    async def sweep(self, op, sectors=None):
        """Writes or reads every disk from end to end, in the largest requests there are."""
        for disk in self._vm.disks:
            first, end = 0, sectors or disk.sectors
            while first < end and (connection := await self._connect(disk)):
                count = min(end - first, LARGEST_REQUEST)
                if await self._request(connection, disk, op, first, count, sweep=True) != "closed":
                    first += count
                connection.close()

    async def _run(self):
        connections = 1 if self._vm.load.is_vhost else CONNECTIONS_PER_DISK
        await asyncio.gather(*map(self._use, self._vm.disks * connections))

    async def _use(self, disk):
        while self._is_running and (connection := await self._connect(disk)):
            self._connections[disk.name] = connection
            await asyncio.gather(
                *(self._work(connection, disk) for _ in range(self._vm.load.depth)))
            connection.close()

    async def _connect(self, disk):
        start, connection = self._recorder.now(), None
        connect = vhost.connect if self._vm.load.is_vhost else nbd.connect
        while self._is_running and not connection and self._recorder.now() < start + PATIENCE_S:
            try:
                async with asyncio.timeout(PATIENCE_S):
                    connection = await connect(self.exports[disk.name])
            except TimeoutError:
                break
            if not connection:
                await asyncio.sleep(0.05)
        self._note(next(_ids), "connect", disk, start, "ok" if connection else "closed")
        return connection

    async def _work(self, connection, disk):
        rng, mix = self._rng, self._vm.load.mix
        while self._is_running and connection.is_open:
            async with self._turnstile:
                if not (self._is_running and connection.is_open):
                    return
                op = rng.choices(list(mix), mix.values())[0]
                if op in CHANGES and not self.may_write:
                    op = "read"
                first, count = (0, 0) if op == "flush" else disk.pick(op, rng)
                result = await self._request(connection, disk, op, first, count)
            is_hurried = self._vm.load.is_serial and self._vm.is_pictured and self.may_write
            if not (is_hurried and result == "ok"):
                await self._pace.after(count if op in ("read", "write") else 0)

    async def _request(self, connection, disk, op, first, count, **notes):
        io_id = next(_ids)
        data = payload.make(io_id, first, count) if op == "write" else b""
        fua = op == "write" and io_id % 8 == 0
        start = self._recorder.now()
        try:
            async with asyncio.timeout(PATIENCE_S):
                result, data = await connection.request(
                    op, first * SECTOR, count * SECTOR, data, fua)
        except TimeoutError:
            result = "unanswered"
        if result == "ok" and op == "read":
            notes["saw"] = payload.identify(data, first)
        self._note(io_id, op, disk, start, result, first=first, count=count, **notes)
        if result == "ok" and op in CHANGES:
            self.has_written.set()
            self.wrote_at = max(self.wrote_at, start)
        elif result == "ENOSPC":
            self.has_lacked_room.set()
        return result

    def _note(self, io_id, op, disk, start, result, **more):
        self._recorder.add("io", id=io_id, op=op, vm=self._vm.name, turn=self._turn,
                           volume=disk.name, start=start, end=self._recorder.now(),
                           result=result, **more)
