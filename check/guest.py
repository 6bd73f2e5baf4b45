"""A scripted guest: one VM's I/O through one set of exports."""

import asyncio
import itertools
import random

from . import nbd, payload
from .payload import SECTOR

CONNECTIONS_PER_DISK = 2
WORKERS_PER_CONNECTION = 2
PATIENCE_S = 120
MIX = {"read": 45, "write": 45, "trim": 4, "zero": 4, "flush": 2}
CHANGES = ("write", "trim", "zero")

_ids = itertools.count(1)


class Disk:
    """A volume, and the places where its requests may begin and end.

    Keeping those few makes requests collide, and keeps a long record quick to judge. The front has
    pieces smaller than a block and takes most requests. The back is seldom written, so its data
    must outlive many faults.
    """

    def __init__(self, name, rng):
        self.name = name
        pieces = [rng.choice((1, 1, 2, 3, 8, 8, 13)) for _ in range(48)]
        pieces.append(8 - sum(pieces) % 8)
        pieces += [rng.choice((8, 8, 16, 32, 128)) for _ in range(48)]
        pieces += [rng.choice((7, 64, 255, 256, 512, 1024)) for _ in range(48)]
        pieces.append(8 - sum(pieces) % 8)
        self._edges = [0, *itertools.accumulate(pieces)]
        self.sectors = self._edges[-1]

    def pick(self, op, rng):
        """Returns (first sector, sectors)."""
        pieces = len(self._edges) - 1
        reach = pieces if rng.random() < (0.3 if op == "read" else 0.02) else rng.choice((12, 96))
        first = rng.randrange(reach)
        span = rng.randint(8, 32) if rng.random() < 0.05 else rng.randint(1, 4)
        last = min(first + span, reach)
        return self._edges[first], self._edges[last] - self._edges[first]


class Guest:
    """It only reads until `may_write` is set, and no error stops it: that makes the zombies."""

    def __init__(self, vm, turn, exports):
        self.may_write = False
        self.has_written = asyncio.Event()
        self._vm, self._turn, self._exports = vm, turn, exports
        self._recorder = vm.recorder
        self._rng = random.Random(vm.rng.random())
        self._is_running = True
        self.task = None

    def start(self):
        self.task = self._vm.tasks.create_task(self._run())

    def stop(self):
        """Sends nothing more. `task` ends once all that was sent has been answered."""
        self._is_running = False

    async def sweep(self, op):
        """Writes or reads every disk from end to end, each in one request."""
        for disk in self._vm.disks:
            if connection := await self._connect(disk):
                await self._request(connection, disk, op, 0, disk.sectors, sweep=True)
                connection.close()

    async def _run(self):
        await asyncio.gather(*map(self._use, self._vm.disks * CONNECTIONS_PER_DISK))

    async def _use(self, disk):
        while self._is_running and (connection := await self._connect(disk)):
            await asyncio.gather(
                *(self._work(connection, disk) for _ in range(WORKERS_PER_CONNECTION)))
            connection.close()

    async def _connect(self, disk):
        start, connection = self._recorder.now(), None
        while self._is_running and not connection and self._recorder.now() < start + PATIENCE_S:
            try:
                connection = await asyncio.wait_for(
                    nbd.connect(self._exports[disk.name]), PATIENCE_S)
            except TimeoutError:
                break
            if not connection:
                await asyncio.sleep(0.05)
        self._note(next(_ids), "connect", disk, start, "ok" if connection else "closed")
        return connection

    async def _work(self, connection, disk):
        rng = self._rng
        while self._is_running and connection.is_open:
            op = rng.choices(list(MIX), MIX.values())[0]
            if op in CHANGES and not self.may_write:
                op = "read"
            first, count = (0, 0) if op == "flush" else disk.pick(op, rng)
            await self._request(connection, disk, op, first, count)
            if rng.random() < 0.25:  # Bursts, so that even a light load overlaps.
                await asyncio.sleep(rng.uniform(0, 8 * self._vm.think_s))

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

    def _note(self, io_id, op, disk, start, result, **more):
        self._recorder.add("io", id=io_id, op=op, vm=self._vm.name, turn=self._turn,
                           volume=disk.name, start=start, end=self._recorder.now(),
                           result=result, **more)
