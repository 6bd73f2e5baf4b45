"""What guests ask of their disks: where, how large, how deep and how fast."""

import asyncio
import itertools
import random
import time
from dataclasses import dataclass

from .payload import SECTOR

KIB, MIB = 1024 // SECTOR, 1024 * 1024 // SECTOR  # In sectors.
LARGEST_REQUEST = 32 * MIB


class Disk:
    """A volume, and the places where its requests may begin and end.

    Keeping those few makes requests collide, and keeps a long record quick to judge. The front has
    pieces smaller than a block and takes most requests. The back is seldom written, so its data
    must outlive many faults. Most end within a block.
    """

    def __init__(self, name, rng):
        self.name = name
        self._edges = [0, *itertools.accumulate(self._pieces(rng))]
        self.sectors = self._edges[-1]

    def _pieces(self, rng):
        pieces = [rng.choice((1, 1, 2, 3, 8, 8, 13)) for _ in range(48)]
        pieces.append(8 - sum(pieces) % 8)
        pieces += [rng.choice((8, 8, 16, 32, 128)) for _ in range(48)]
        pieces += [rng.choice((7, 64, 255, 256, 512, 1024)) for _ in range(48)]
        return [*pieces, 8 - sum(pieces) % 8, rng.choice((1, 3, 7, 8))]

    def pick(self, op, rng):
        """Returns (first sector, sectors)."""
        pieces = len(self._edges) - 1
        if rng.random() < 0.02:
            return self._range(pieces - rng.randint(1, 2), pieces)
        reach = pieces if rng.random() < (0.3 if op == "read" else 0.02) else rng.choice((12, 96))
        first = rng.randrange(reach)
        span = rng.randint(8, 32) if rng.random() < 0.05 else rng.randint(1, 4)
        return self._range(first, min(first + span, reach))

    def _range(self, first, last):
        start, end = self._edges[first], self._edges[min(last, len(self._edges) - 1)]
        return start, min(end - start, LARGEST_REQUEST)


def _fill(sectors, sizes, rng):
    pieces = []
    while sectors:
        pieces.append(min(rng.choice(sizes), sectors))
        sectors -= pieces[-1]
    return pieces


class Table(Disk):
    """Small overwrites. A few pages take half, and most of the rest stay live for minutes."""

    def _pieces(self, rng):
        return _fill(48 * MIB, (4 * KIB, 8 * KIB, 16 * KIB, 16 * KIB), rng)

    def pick(self, op, rng):
        first = int((len(self._edges) - 1) * rng.random() ** (3 if op == "read" else 8))
        return self._range(first, first + 1)


class Log(Disk):
    """A ring of appends, which are read both at once and a lap later."""

    _head = 0

    def _pieces(self, rng):
        return _fill(48 * MIB, (64 * KIB, 256 * KIB, 256 * KIB, 100 * KIB + 1), rng)

    def pick(self, op, rng):
        self._head += op == "write"
        first = self._head if op == "write" else self._head + rng.randint(-64, 64)
        first %= len(self._edges) - 1
        return self._range(first, first + 1)


class Scratch(Disk):
    """Every size from a sector to 32 MiB, on top of each other."""

    def _pieces(self, rng):
        return _fill(48 * MIB, (1, 7, 4 * KIB, 4 * KIB, 16 * KIB, 64 * KIB, 300 * KIB, MIB), rng)

    def pick(self, op, rng):
        first = int((len(self._edges) - 1) * rng.random() ** 3)
        return self._range(first, first + rng.choices((1, 3, 24, 256), (900, 80, 8, 1))[0])


class Archive(Disk):
    """Read all over and hardly written, so nodes must carry it along as they reuse their space."""

    def _pieces(self, rng):
        return _fill(96 * MIB, (4 * KIB, 128 * KIB, 512 * KIB), rng)

    def pick(self, op, rng):
        first = rng.randrange(len(self._edges) - 1 if op == "read" else 64)
        return self._range(first, first + 1)


class Image(Log):
    """Filled from the front, in large and aligned writes only."""

    def __init__(self, name, mib, rng):
        self._mib = mib
        super().__init__(name, rng)

    def _pieces(self, rng):
        return _fill(self._mib * MIB, (MIB, MIB, 2 * MIB, 4 * MIB), rng)


class Heap(Image):
    """Written and trimmed all over, so that it frees a little of its room all the time."""

    def pick(self, op: str, rng: random.Random) -> tuple[int, int]:
        first = rng.randrange(len(self._edges) - 1)
        start, sectors = self._range(first, first + 1)
        return start, sectors


class Ring(Log):
    """Single blocks, so that a write is quick and is not soon overwritten."""

    def _pieces(self, rng):
        return [4 * KIB] * 1024


class Thinking:
    """Pauses now and then, so that even a light load overlaps."""

    def __init__(self, think_s, rng):
        self._think_s, self._rng = think_s, rng

    async def after(self, _sectors):
        if self._rng.random() < 0.25:
            await asyncio.sleep(self._rng.uniform(0, 8 * self._think_s))


class Bursts:
    """Goes flat out until a period's share of a mean rate is spent, and then rests."""

    def __init__(self, load, rng):
        self._load, self._rng = load, rng
        self._ends = self._left_s = 0

    async def after(self, sectors):
        cost_s = max(1 / self._load.iops, sectors / MIB / self._load.mib_s)
        self._left_s = max(self._left_s - cost_s, -2)  # No rest is so long as to hide a stall.
        while self._left_s < 0:
            if (rest_s := self._ends - time.monotonic()) > 0:
                await asyncio.sleep(rest_s)
            else:
                period_s = self._rng.choice((0.05, 0.2, 0.2, 1, 2))
                self._ends = time.monotonic() + period_s
                self._left_s += period_s


@dataclass(frozen=True)
class Load:
    name: str
    disk: type
    depth: int  # On each of a disk's two connections.
    mix: dict
    iops: float = 0  # The mean rates of a guest. With none, it thinks between requests.
    mib_s: float = 0
    stays_s: tuple = (0, 1, 3, 8, 20)  # Between migrations.
    is_serial: bool = False  # A guest has one request in flight, on each of its disks in turn.
    is_vhost: bool = False  # Its disks are vhost-user-blk, with one queue for the two connections.

    def pace(self, think_s, rng):
        return Bursts(self, rng) if self.iops else Thinking(think_s, rng)


def _mix(read, write, trim, zero, flush):
    return {"read": read, "write": write, "trim": trim, "zero": zero, "flush": flush}


LIGHT = Load("light", Disk, 2, _mix(45, 45, 4, 4, 2), stays_s=(0, 0.3, 1, 2, 6))
VHOST = Load("vhost", Disk, 6, _mix(45, 45, 5, 5, 0), stays_s=LIGHT.stays_s, is_vhost=True)
RELAY = Load("relay", Ring, 1, _mix(0, 1, 0, 0, 0), stays_s=(0, 0.1, 0.3, 1), is_serial=True)
TRIMMER = Load("trimmer", Disk, 4, _mix(25, 45, 15, 15, 0), stays_s=(0, 0.05, 0.2, 0.5))
BULK = Load("bulk", Image, 2, _mix(10, 90, 0, 0, 0), iops=1000, mib_s=64)
CHURN = Load("churn", Heap, 2, _mix(5, 70, 25, 0, 0), iops=1000, mib_s=128)
_DATABASE = Load("database", Table, 32, _mix(28, 70, 0.5, 0.5, 1), iops=1200, mib_s=20)
HEAVY = (_DATABASE, _DATABASE, _DATABASE,
         Load("logs", Log, 16, _mix(20, 78, 1, 0, 1), iops=400, mib_s=20),
         Load("scratch", Scratch, 32, _mix(30, 62, 3, 3, 2), iops=600, mib_s=25),
         Load("archive", Archive, 4, _mix(95, 5, 0, 0, 0), iops=200, mib_s=15))
