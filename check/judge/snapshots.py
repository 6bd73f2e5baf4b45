"""A snapshot must be all of its volumes at one instant, and be the same whoever reads it, and when.

What it holds in a piece of a disk allows a span of time: from when that write was sent, until a
later one was acknowledged. Zeros allow such a span for each trim, and for the blank disk. Some
instant between the call and its answer must be allowed by every piece of every disk.
"""

from bisect import bisect_right
from collections import defaultdict
from itertools import accumulate, islice
from math import inf
from types import SimpleNamespace

from ..payload import SECTOR, ZEROS
from .data import BLOCK_SECTORS, Volume, cut_into_pieces, edges, runs
from .promises import BITMAPS, CLONES, ONE_INSTANT, UNCHANGING, WHOLE_OR_ABSENT, show
from .service import LIMIT_S
from .turns import CHANGES


def violations(record, turns):
    snapshots = {entry.name: entry for entry in record["snapshot"]}
    for entry in snapshots.values():
        if not entry.ok:
            yield WHOLE_OR_ABSENT, str(entry)
    for entry in record["refused_snapshot"]:
        if not any(it.start <= entry.end <= it.end + LIMIT_S for it in record["no_room"]):
            yield WHOLE_OR_ABSENT, f"two replicas had room: {entry}"
    for entry in record["leftovers"]:
        yield WHOLE_OR_ABSENT, f"all were deleted, yet: {entry}"[:1000]
    images = {}
    yield from _viewings(record, snapshots, images)
    ios = defaultdict(list)
    for io in record["io"]:
        if io.op in CHANGES or io.op == "read" and io.result == "ok":
            ios[io.volume].append(io)
    yield from _instants(snapshots, images, ios, turns)
    for bitmap in record["bitmap"]:
        yield from _unmarked(bitmap, snapshots, images, ios[bitmap.volume])


def _writers(reads):
    """The writer of each sector, from reads that sweep a disk."""
    return [writer for read in reads for writer, count in read.saw for _ in range(count)]


def _viewings(record, snapshots, images):
    """Notes in `images` the first sight of each (snapshot, volume). The rest must be like it."""
    sectors = {volume.name: volume.sectors for volume in record["volume"]}
    answered = defaultdict(list)
    viewers = {viewing.vm for viewing in record["viewing"]}
    for io in record["io"]:
        if io.vm in viewers and io.result == "ok":
            answered[io.volume, io.op].append(io)
    for viewing in sorted(record["viewing"], key=lambda viewing: viewing.way == "clone"):
        snapshot = snapshots[viewing.snapshot]
        if viewing.way == "export" and sorted(viewing.volumes) != sorted(snapshot.volumes):
            yield WHOLE_OR_ABSENT, f"{viewing} is not all of {snapshot}"
        for volume in viewing.volumes:
            reads = answered[f"{viewing.vm}/{volume}", "read"]
            if sum(read.count for read in reads) != sectors.get(volume):
                yield WHOLE_OR_ABSENT, f"{volume} could not be read whole in {viewing}"
                continue
            seen, expected = _writers(reads), _writers(images.setdefault(
                (snapshot.name, volume), reads))
            for write in answered[f"{viewing.vm}/{volume}", "write"]:
                expected[slice(*edges(write))] = [write.id] * write.count
            if seen != expected:
                at = next(at for at, writer in enumerate(seen) if writer != expected[at])
                yield CLONES if viewing.way == "clone" else UNCHANGING, (
                    f"{show(reads[0])} of {snapshot.name} saw #{seen[at]} at sector {at}, "
                    f"and not #{expected[at]}")
    for snapshot in snapshots.values():
        if snapshot.ok and not any((snapshot.name, name) in images for name in snapshot.volumes):
            yield WHOLE_OR_ABSENT, f"it was never read: {snapshot}"


def _instants(snapshots, images, ios, turns):
    as_reads = defaultdict(list)  # Each image is a read of its volume, made during the call.
    for (name, volume), reads in images.items():
        as_reads[volume] += [SimpleNamespace(**{
            **vars(read), "snapshot": name, "volume": f"{volume}@{name}",
            "start": snapshots[name].start, "end": snapshots[name].end}) for read in reads]
    allowed = {name: _Instants(snapshot) for name, snapshot in snapshots.items()}
    for name, reads in as_reads.items():
        volume, sightings = Volume(ios[name], turns), []
        for _, evidence in (*volume.torn_blocks(reads), *volume.sift(reads, sightings)):
            yield ONE_INSTANT, evidence
        live = []
        list(volume.sift(volume.reads, live))  # What is wrong with these is reported elsewhere.
        changes = [(*edges(io), io) for io in volume.changes if volume.may_land(io)]
        for first, (here, seen_live, seen) in cut_into_pieces(changes, live, sightings):
            piece = _Piece(volume, here, seen_live)
            for read, writer in seen:
                allowed[read.snapshot].keep(piece.spans(writer, read), name, first, writer)
    for instants in allowed.values():
        if not instants.spans:
            yield ONE_INSTANT, str(instants)


class _Piece:
    """The history of some sectors that every request covers whole or not at all."""

    def __init__(self, volume, changes, sightings):
        self._volume = volume
        self._values = volume.values(changes, sightings)
        self._trims = [io for io in changes if io.op != "write"]
        self._acknowledged = sorted((value for value in self._values.values()
                                     if value.io.result == "ok"), key=lambda value: value.io.end)
        self._lasted = list(accumulate((value.lasted for value in self._acknowledged), max))

    def spans(self, writer, read):
        if writer != ZEROS:
            return [self._span(self._volume.writes[writer])]
        return [(-inf, self._replaced(None, -inf)),
                *(self._span(trim) for trim in self._trims if trim.start <= read.end)]

    def _span(self, io):
        value = self._values.get(io.id)
        return io.start, self._replaced(io, value.arrived if value else self._volume.deadline(io))

    def _replaced(self, io, arrived):
        """When the first change that came after this one for sure was acknowledged."""
        later = islice(self._acknowledged, bisect_right(self._lasted, arrived), None)
        return next((value.io.end for value in later
                     if value.lasted > arrived and value.io is not io), inf)


class _Instants:
    """Those that are left for a snapshot, and the pieces that ruled the others out."""

    def __init__(self, snapshot):
        self._snapshot, self.spans, self._reasons = snapshot, [(snapshot.start, snapshot.end)], []

    def keep(self, spans, volume, sector, writer):
        left = []
        for start, end in sorted((max(a, c), min(b, d)) for a, b in self.spans for c, d in spans):
            if start > end:
                continue
            if left and start <= left[-1][1]:
                left[-1] = left[-1][0], max(left[-1][1], end)
            else:
                left.append((start, end))
        if left != self.spans:
            self._reasons.append(f"#{writer} in {volume} at sector {sector} leaves {_put(left)}")
        self.spans = left

    def __str__(self):
        snapshot = self._snapshot
        return (f"{snapshot.name} was taken in {_put([(snapshot.start, snapshot.end)])}, but "
                + "; ".join(self._reasons))


def _put(spans):
    return ", ".join(f"{start:.4f} to {end:.4f} s" for start, end in spans) or "no instant"


def _unmarked(bitmap, snapshots, images, ios):
    """A block must be marked if the two images differ there, or it was changed between them."""
    about = f"{bitmap.volume} in {bitmap.snapshot} since {bitmap.since}"
    if bitmap.result != "ok":
        yield BITMAPS, f"{about}: {bitmap.result}"
        return
    old, new = (_writers(images.get((name, bitmap.volume), ()))
                for name in (bitmap.since, bitmap.snapshot))
    changed = {at // BLOCK_SECTORS: f"#{was} gave way to #{now}"
               for at, (was, now) in enumerate(zip(old, new)) if was != now}
    after, before = snapshots[bitmap.since].end, snapshots[bitmap.snapshot].start
    between = {edges(io): io for io in ios
               if after < io.start and io.end < before and io.op in CHANGES and io.result == "ok"}
    for (first, end), io in between.items():
        for block in range(first // BLOCK_SECTORS, -(-end // BLOCK_SECTORS)):
            changed.setdefault(block, io)
    size = BLOCK_SECTORS * SECTOR
    for start, end in bitmap.dirty:
        is_last = end == len(new) * SECTOR  # The volume may end within that block.
        for block in range(-(-start // size), -(-end // size) if is_last else end // size):
            changed.pop(block, None)
    for block, why in islice(changed.items(), 1):
        yield BITMAPS, (f"{about} has {len(changed)} blocks unmarked, such as {block}: "
                        f"{why if isinstance(why, str) else show(why)}")


def races(record, turns):
    """The snapshots during whose call a claim on their VM's disks was under way."""
    claims = defaultdict(list)
    for turn in turns:
        if turn.number and turn.claim_done < inf:
            claims[turn.vm].append(turn)
    return [entry for entry in record["snapshot"] if any(
        turn.claim_sent < entry.end and entry.start < turn.claim_done for turn in claims[entry.vm])]
