"""Each sector must behave as one register that all hosts share: it must be linearizable.

Every write's data is unique, so no search is needed (Gibbons and Korach, "Testing Shared
Memories", 1997). A write and the reads that saw it show that its value had arrived by the earliest
of their ends, and had not yet been replaced at the latest of their starts. The history is wrong if
two values each had to come before the other. Only zeros aren't unique: a read of them needs some
trim, or the blank disk, that can explain it.
"""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from itertools import accumulate, pairwise
from math import inf

from ..payload import ZEROS
from .promises import ATOMIC, FRESH, ONE_OWNER, REFUSED, SAFE_ABORT, UNDAMAGED, show
from .turns import CHANGES

BLOCK_SECTORS, PIECE_SECTORS, EXTENT_SECTORS = 8, 512, 2048


@dataclass(slots=True)
class Value:
    io: object
    arrived: float
    lasted: float
    last_seen_by: object = None

    def __str__(self):
        return show(self.io) + (f" seen by {show(self.last_seen_by)}" if self.last_seen_by else "")


class Best:
    """Finds, of the items whose time is before a given one, the one with the highest score."""

    def __init__(self, items, time, score):
        items = sorted(items, key=time)
        self._times = [time(item) for item in items]
        self._best = list(accumulate(items, lambda a, b: max(a, b, key=score)))

    def before(self, time):
        count = bisect_left(self._times, time)
        return self._best[count - 1] if count else None


def violations(record, turns):
    by_volume = defaultdict(list)
    viewers = {viewing.vm for viewing in record["viewing"]}  # They are judged by their snapshots.
    for io in record["io"]:
        if io.vm not in viewers and (io.op in CHANGES or io.op == "read" and io.result == "ok"):
            by_volume[io.volume].append(io)
    for ios in by_volume.values():
        yield from Volume(ios, turns).violations()


def runs(read):
    """Yields (writer, first sector, end) for each run of what a read saw."""
    first = read.first
    for writer, count in read.saw:
        yield writer, first, first + count
        first += count


def edges(io):
    return io.first, io.first + io.count


def _is_refused_whole(io):
    """The limits let part of a request land before its EPERM only if it is cut into pieces."""
    def is_within_one(sectors):
        return first // sectors == (end - 1) // sectors

    first, end = edges(io)
    is_aligned = first % BLOCK_SECTORS == end % BLOCK_SECTORS == 0
    return (io.result == "EPERM" and io.count <= PIECE_SECTORS and is_within_one(EXTENT_SECTORS)
            and (is_aligned or is_within_one(BLOCK_SECTORS)))


class Volume:
    def __init__(self, ios, turns):
        self._turns = turns
        self.reads = [io for io in ios if io.op == "read"]
        self.changes = [io for io in ios if io.op != "read"]
        self.writes = {io.id: io for io in ios if io.op == "write"}
        self._deadlines = self._find_deadlines(ios)

    def violations(self):
        yield from self.torn_blocks(self.reads)
        sightings = []
        yield from self.sift(self.reads, sightings)
        changes = [(*edges(io), io) for io in self.changes]
        for first, pieces in cut_into_pieces(changes, sightings):
            for promise, evidence in self._judge_piece(*pieces):
                yield promise, f"at sector {first}: {evidence}"
                break

    def deadline(self, io):
        return self._deadlines[io.id]

    def sift(self, reads, sightings):
        """Yields what the reads must never have seen, and adds the rest to `sightings`."""
        for read in reads:
            for writer, first, end in runs(read):
                if promise := writer != ZEROS and self._forbidden(read, writer, first, end):
                    source = show(self.writes[writer]) if writer in self.writes else "garbage"
                    yield promise, f"{show(read)} saw {source} at sector {first}"
                else:
                    sightings.append((first, end, (read, writer)))

    def _find_deadlines(self, ios):
        """The time by which each change has landed, if it ever does."""
        answers = defaultdict(list)
        for io in ios:
            if io.result == "ok":
                answers[io.turn].append(io)
        first_answers = {turn: Best(answered, lambda io: -io.start, lambda io: -io.end)
                         for turn, answered in answers.items()}
        deadlines = {}
        for io in self.changes:
            deadline = inf if io.result in ("closed", "unanswered") else io.end
            if io.result == "closed" and io.turn in first_answers:
                # Its agent died. The restarted one's first answer shuts it out.
                answer = first_answers[io.turn].before(-io.end)
                deadline = answer.end if answer else inf
            deadlines[io.id] = min(deadline, self._turns.of(io).fenced)
        return deadlines

    def _forbidden(self, read, writer, first, end):
        """Returns the promise that is broken by the mere sight of this write here, if any."""
        write = self.writes.get(writer)
        if not write or first < write.first or end > edges(write)[1] or read.end < write.start:
            return UNDAMAGED
        if self._turns.of(write).is_aborted:
            return SAFE_ABORT
        if self._turns.of(write).is_fenced_at(write.start):
            return ONE_OWNER
        return REFUSED if _is_refused_whole(write) else None

    def may_land(self, io):
        turn = self._turns.of(io)
        return not (turn.is_aborted or turn.is_fenced_at(io.start) or _is_refused_whole(io))

    def torn_blocks(self, reads):
        """Within a block, one value can give way to another only where one of them ends."""
        zero_edges = {edge for io in self.changes if io.op != "write" for edge in edges(io)}

        def ends_at(writer, edge):
            if writer == ZEROS:
                return edge in zero_edges
            return writer not in self.writes or edge in edges(self.writes[writer])

        for read in reads:
            for (left, _, edge), (right, _, _) in pairwise(runs(read)):
                if edge % BLOCK_SECTORS and not ends_at(left, edge) and not ends_at(right, edge):
                    yield ATOMIC, f"{show(read)} saw #{left} give way to #{right} at sector {edge}"

    def values(self, changes, sightings):
        """Those that landed in a piece for sure, by id."""
        values = {io.id: Value(io, self._deadlines[io.id], io.start)
                  for io in changes if io.result == "ok"}
        for read, writer in sightings:
            if writer == ZEROS:
                continue
            if writer not in values:  # It failed, yet it landed.
                write = self.writes[writer]
                values[writer] = Value(write, self._deadlines[writer], write.start)
            value = values[writer]
            value.arrived = min(value.arrived, read.end)
            if read.start > value.lasted:
                value.lasted, value.last_seen_by = read.start, read
        return values

    def _judge_piece(self, changes, sightings):
        changes = [io for io in changes if self.may_land(io)]
        blank_reads = [read for read, writer in sightings if writer == ZEROS]
        landed = list(self.values(changes, sightings).values())
        yield from _owners_out_of_order(landed)
        yield from _crossed(landed + [Value(read, read.end, read.start) for read in blank_reads])
        yield from self._unexplained_zeros(blank_reads, changes, landed)

    def _unexplained_zeros(self, blank_reads, changes, landed):
        trims = Best((io for io in changes if io.op != "write"),
                     lambda io: io.start, lambda io: self._deadlines[io.id])
        writes = Best((value for value in landed if value.io.op == "write"),
                      lambda value: value.arrived, lambda value: value.lasted)
        for read in blank_reads:
            trim, write = trims.before(read.end), writes.before(read.start)
            if write and (not trim or self._deadlines[trim.id] < write.lasted):
                yield FRESH, f"{show(read)} saw zeros after {write}"


def cut_into_pieces(*groups):
    """Cuts groups of (first, end, item) at every edge. Yields each piece's items, by group."""
    cuts = sorted({edge for group in groups for first, end, _ in group for edge in (first, end)})
    index = {edge: at for at, edge in enumerate(cuts)}
    pieces = [[[] for _ in cuts] for _ in groups]
    for group, lists in zip(groups, pieces):
        for first, end, item in group:
            for items in lists[index[first]:index[end]]:
                items.append(item)
    return zip(cuts, zip(*pieces))


def _owners_out_of_order(values):
    newest = Best(values, lambda value: value.arrived, lambda value: value.io.turn)
    for value in values:
        other = newest.before(value.lasted)
        if other and other.io.turn > value.io.turn:
            yield ONE_OWNER, f"{value} outlived the later owner's {other}"


def _crossed(values):
    values = sorted(values, key=lambda value: value.arrived)
    longest = Best(values, lambda value: value.arrived, lambda value: value.lasted)
    for value in values:
        other = longest.before(min(value.lasted, value.arrived))
        if other and other.lasted > value.arrived:
            yield FRESH, f"{other} outlived {value}"
