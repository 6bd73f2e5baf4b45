"""What a run did, and what it found."""

from collections import Counter, defaultdict

from .judge import promises
from .judge.aims import caught_trims
from .judge.service import stalls, waits_behind_roomless_writes
from .judge.snapshots import races
from .judge.targets import target_changes
from .judge.turns import CHANGES, Turns
from .payload import SECTOR

EXAMPLES = 5


class Tally:
    """What one part of a record holds, in brief."""

    def __init__(self, record):
        turns = Turns(record)
        requests = [io for io in record["io"] if io.op != "connect"]
        self.ops = Counter(io.op for io in requests)
        self.answers = Counter(io.result for io in requests)
        self.moves = Counter(f"{turn.style} {'aborted' if turn.is_aborted else 'finished'}"
                             for turn in turns if turn.style != "attach")
        self.held = sum(bool(turn.held_by) for turn in turns)
        self.late = sum(io.op in CHANGES and turns.of(io).is_fenced_at(io.start) for io in requests)
        self.written = SECTOR * sum(
            io.count for io in requests if io.op == "write" and io.result == "ok")
        self.lives = sum(call.step == "detach" for call in record["call"])
        self.caught = sum(len(caught_trims(record, turns, spell)) for spell in record["no_room"])
        taken = {entry.name for entry in record["snapshot"]}
        self.snapshots, self.races = len(taken), len(races(record, turns))
        self.given_up = Counter("deleted" if call.is_deleted else "whole" if call.name in taken
                                else "absent" for call in record["given_up"])
        self.viewings = Counter([f"{viewing.way}s" for viewing in record["viewing"]]
                                + ["bitmaps"] * len(record["bitmap"]))
        self.behind_roomless = waits_behind_roomless_writes(record, turns)
        self.waits = [(io.start, io.end, wait) for io, wait in stalls(record, turns) if wait > 0.1]


def report(record, tallies, violations):
    def total(name, start=0):
        return sum((getattr(tally, name) for tally in tallies), start)

    ops, moves = total("ops", Counter()), total("moves", Counter())
    print(f"\n{ops.total()} requests: {_list(ops)}")
    print(f"Answers: {_list(total('answers', Counter()))}")
    print(f"{total('written') / 2**30:.1f} GiB of writes were acknowledged")
    print(f"{moves.total()} migrations: {_list(moves)}")
    print(f"{total('held')} of them held the destination's writes")
    print(f"{total('late')} writes were sent by zombies that had been fenced for sure")
    if total("snapshots"):
        print(f"{total('snapshots')} snapshots, {total('races')} of them during a claim, were read "
              f"through {_list(total('viewings', Counter()))}")
        print(f"Calls for one that were given up: {_list(total('given_up', Counter())) or 'none'}")
    if record["no_room"]:
        print(f"{total('caught')} trims and zeroings met a change of owner behind a refused write")
    if copies := {pair for entry in record["read_back"] for pair in entry.targets.items()}:
        print(f"{total('lives')} volumes were created, grown, attached twice and deleted")
        print(f"{len(copies)} of {3 * len(dict(copies))} replicas served a whole read-back")
    _report_faults(record, total("waits", []))

    by_promise = defaultdict(list)
    for promise, evidence in violations:
        by_promise[promise].append(evidence)
    print()
    for promise in promises.ALL:
        cases = by_promise[promise]
        print(f"VIOLATED {len(cases)} times: {promise}" if cases else f"Held: {promise}")
        for evidence in cases[:EXAMPLES]:
            print(f"  {evidence}")
    if known := total("behind_roomless", []):
        print(f"VIOLATED {len(known)} times, by the open bug T1560: reads and trims go on without room")
        for evidence in known[:EXAMPLES]:
            print(f"  {evidence}")
    passed = "PASSED, but for an open bug" if known else "PASSED: no promise was broken"
    print("\nFAILED" if violations else f"\n{passed}")


def _report_faults(record, waits):
    print(f"Longest stall, outages aside: {max((wait for *_, wait in waits), default=0):.1f} s")
    rows = defaultdict(list)
    for fault, changes in target_changes(record):
        stall = max((wait for start, end, wait in waits
                     if start < fault.end and end > fault.start), default=0)
        rows[fault.name].append((stall, max(map(len, changes.values()), default=0)))
    if rows:
        print(f"\n{'Fault':26} Times  Longest stall  Most target changes")
    for name, row in sorted(rows.items()):
        stall, changes = map(max, zip(*row))
        print(f"{name:26} {len(row):5} {stall:12.1f} s {changes:20}")


def _list(counts):
    return ", ".join(f"{count} {name}" for name, count in sorted(counts.items()))
