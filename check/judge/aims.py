"""A fault that misses what it aims at proves nothing, and so must not pass."""

from collections import defaultdict

from .promises import AIMED

DIRECT = "a node wrote blocks straight to fresh units"
NO_ROOM = "a write got ENOSPC"
CAUGHT_TRIM = "a trim or a zeroing was behind a refused write when its disk changed owner"
MOMENT_S = 0.05


def violations(record, turns):
    tests = {DIRECT: _wrote_directly, NO_ROOM: _refusals, CAUGHT_TRIM: caught_trims}
    for aim in record["aim"]:
        if not tests[aim.name](record, turns, aim):
            yield AIMED, f"from {aim.start:.1f} to {aim.end:.1f} s it never was so that {aim.name}"


def caught_trims(record, turns, span):
    """Those that were sent before the fence for sure, and met it a moment after an ENOSPC."""
    refused = defaultdict(list)
    for io in _refusals(record, turns, span):
        refused[io.volume, io.turn].append(io.end)
    return [io for io in _answered(record, span, "EPERM")
            if io.op in ("trim", "zero") and not turns.of(io).is_aborted
            and not turns.of(io).is_fenced_at(io.start)
            and any(0 <= io.end - end <= MOMENT_S for end in refused[io.volume, io.turn])]


def _wrote_directly(record, _, span):
    return any(entry.direct_blocks and span.start <= entry.time <= span.end
               for entry in record["counters"])


def _refusals(record, _, span):
    return _answered(record, span, "ENOSPC")


def _answered(record, span, result):
    return [io for io in record["io"] if io.result == result and span.start <= io.end <= span.end]
