"""What a run did, and what it found."""

from collections import Counter, defaultdict

from .judge.service import stalls, target_changes
from .judge.turns import Turns

EXAMPLES = 5


def report(record, violations):
    turns = Turns(record)
    requests = [io for io in record["io"] if io.op != "connect"]
    moves = Counter(f"{turn.style} {'aborted' if turn.is_aborted else 'finished'}"
                    for turn in turns if turn.number)
    late = sum(io.op in ("write", "trim", "zero") and turns.of(io).is_fenced_at(io.start)
               for io in requests)
    print(f"\n{len(requests)} requests: {_list(Counter(io.op for io in requests))}")
    print(f"Answers: {_list(Counter(io.result for io in requests))}")
    print(f"{moves.total()} migrations: {_list(moves)}")
    print(f"{late} writes were sent by zombies that had been fenced for sure")
    _report_faults(record, turns)

    by_promise = defaultdict(list)
    for promise, evidence in violations:
        by_promise[promise].append(evidence)
    for promise, cases in by_promise.items():
        print(f"\nVIOLATED {len(cases)} times: {promise}")
        for evidence in cases[:EXAMPLES]:
            print(f"  {evidence}")
    print("\nFAILED" if violations else "\nPASSED: no promise was broken")


def _report_faults(record, turns):
    waits = [(io.start, io.end, wait) for io, wait in stalls(record, turns) if wait > 0.1]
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
