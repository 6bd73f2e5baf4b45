"""Stalls, one target at a time, and recovery."""

import re
from collections import defaultdict
from collections.abc import Iterator
from operator import attrgetter
from types import SimpleNamespace

from .data import Best
from .promises import (COMPLETE, MOVES_END, ONE_OWNER, ONE_TARGET, RECOVERY,
                       TEN_SECONDS, ZONES, show)
from .turns import CHANGES, Turn, Turns

LIMIT_S = 10
BACKLOG_SECTORS = 4096  # 2 MiB
CONTROLLER = re.compile(r"c\d+")

Entries = list[SimpleNamespace]


def violations(record, turns):
    for io, wait in stalls(record, turns):
        if wait > LIMIT_S or io.result == "unanswered":
            yield TEN_SECONDS, f"{show(io)} waited {wait:.1f} s, outages aside"
    for call in record["call"]:
        if _time_outside(call.start, call.end, record["fault"] + record["outage"]) > LIMIT_S:
            yield MOVES_END, f"this took over {LIMIT_S} s, faults aside: {call}"
    yield from _one_at_a_time(ONE_TARGET, record["view"], "epoch", "target", record["takeover"])
    yield from _one_at_a_time(ONE_OWNER, record["view"], "generation", "owner")
    for zones in record["zones"]:
        for view in record["view"]:
            if hasattr(view, "nodes") and len({zones.of[node] for node in view.nodes}) < 3:
                yield ZONES, str(view)
    yield from _recovery(record)
    yield from _completeness(record)


def waits_behind_roomless_writes(record: dict[str, Entries], turns: Turns) -> list[str]:
    """The open bug T1560: reads and trims that were late only for their place in a vhost-user-blk queue."""
    if not record["no_room"]:
        return []
    both = zip(stalls(record, turns), stalls(record, turns, excuses_order=False))
    return [f"{show(io)} waited {whole:.1f} s" for (io, wait), (_, whole) in both
            if wait <= LIMIT_S < whole]


def stalls(record, turns, excuses_order=True):
    """Yields (request, how long it waited while it had a majority and a running agent)."""
    outages = {turn.host: [outage for outage in record["outage"] + record["cut_off"]
                           if outage.host in (None, turn.host)] for turn in turns}
    changes = defaultdict(list)
    for io in record["io"]:
        if io.op in CHANGES:
            changes[io.vm, io.turn].append(io)
    holds = {(turn.vm, turn.number): _holds(turn, changes[turn.vm, turns.source_of(turn).number],
                                            outages[turn.held_by], record["fault"])
             for turn in turns if turn.held_by}
    for io in record["io"]:
        turn, held = turns.of(io), holds.get((io.vm, io.turn), [])
        # An export that has been fenced needn't come back.
        end = min(io.end, turn.may_be_fenced) if io.op == "connect" else io.end
        its_changes = changes[io.vm, io.turn]
        held = [it for it in held if it.end > io.start and _is_held(io, turn, its_changes)]
        if turn.is_vhost and io.result == "closed":
            # It gets no answer once it is fenced. Only a fault can long delay the news of that.
            end = min(end, turn.fenced, turn.abort_done)
            held += [SimpleNamespace(start=max(it.start, turn.may_be_fenced), end=it.end)
                     for it in record["fault"] + record["outage"] if it.end > turn.may_be_fenced]
        if turn.is_vhost and (excuses_order or io.op in ("write", "zero")):
            held += [it for it in record["no_room"] if it.end > io.start and it.start < end
                     and any(change.op != "trim" for change in _ahead(io, its_changes))]
        yield io, _time_outside(io.start, end, outages[turn.host] + held)


def _holds(turn: Turn, sources_changes: Entries, sources_outages: Entries, faults: Entries) -> Entries:
    """When nothing can tell a held destination from a stale one, as in journal/bugs/T120."""
    sent, done = min(turn.switch_sent, turn.abort_sent), min(turn.switch_done, turn.abort_done)
    if turn.needs_call and any(it.end > turn.begin_sent for it in sources_changes):
        # The caller's word is on its way only while there is a controller to take it.
        return [SimpleNamespace(start=turn.claim_sent, end=sent), *_until(done, [
            it for it in faults if any(map(CONTROLLER.fullmatch, it.victims))])]
    return _until(min(done, turn.claim_done), sources_outages)


def _until(end: float, spans: Entries) -> Entries:
    return [SimpleNamespace(start=it.start, end=min(it.end, end)) for it in spans if it.start < end]


def _is_held(io: SimpleNamespace, turn: Turn, changes: Entries) -> bool:
    """An agent's memory is bounded, so it can't read a request that lies behind many held writes.

    A vhost-user-blk queue is answered in order, so there one is enough.
    """
    ahead = _ahead(io, changes)
    return io.op in CHANGES or (any(ahead) if turn.is_vhost else sum(
        it.count for it in ahead if it.op == "write") >= BACKLOG_SECTORS)


def _ahead(io: SimpleNamespace, changes: Entries) -> Iterator[SimpleNamespace]:
    """Those of its disk that were unanswered as it was sent, itself included."""
    return (it for it in changes if it.volume == io.volume and it.start <= io.start < it.end)


def _time_outside(start, end, spans):
    outside = 0
    overlapping = [span for span in spans if span.start < end and span.end > start]
    for span in sorted(overlapping, key=attrgetter("start")):
        outside += max(span.start - start, 0)
        start = max(start, span.end)
    return outside + max(end - start, 0)


def _one_at_a_time(promise, views, number_key, holder_key, more=()):
    """An epoch or a generation has one holder, and never goes back."""
    number, holder = attrgetter(number_key), attrgetter(holder_key)
    first, by_volume = {}, defaultdict(list)
    for entry in (*views, *more):
        other = first.setdefault((entry.volume, number(entry)), entry)
        if holder(other) != holder(entry):
            yield promise, f"{other} and {entry}"
    for view in views:
        by_volume[view.volume].append(view)
    for its_views in by_volume.values():
        highest = Best(its_views, attrgetter("end"), number)
        for view in its_views:
            other = highest.before(view.start)
            if other and number(other) > number(view):
                yield promise, f"{view} came after {other}"


def _recovery(record):
    for entry in record["unhealed"] + record["crash"]:
        yield RECOVERY, str(entry)[:1000]
    for entry in record["counters"]:
        if entry.halts or entry.replica_panics:
            yield RECOVERY, str(entry)
    for refusal in record["refused_volume"]:
        if not any(spell.start <= refusal.time <= spell.end + LIMIT_S
                   for spell in record["full_device"]):
            yield RECOVERY, f"every device had room: {refusal}"
    for status in record["status"]:
        if status.health == "ok" or not status.problems:
            yield RECOVERY, f"with two nodes down: {status}"


def _completeness(record):
    for entry in record["cut_short"]:
        yield COMPLETE, entry.error
    last_change, last_sweep = {}, {}
    for io in record["io"]:
        if io.op == "write" and io.result == "ok":
            last_change[io.volume] = max(last_change.get(io.volume, 0), io.end)
        elif io.op == "read" and io.result == "ok" and hasattr(io, "sweep"):
            last_sweep[io.volume] = io.start
    if not record["volume"]:
        yield COMPLETE, "the record has no volume"
    for name in (volume.name for volume in record["volume"]):
        if name not in last_change or last_sweep.get(name, 0) < last_change[name]:
            yield COMPLETE, f"{name} was not written, and then read back whole"
