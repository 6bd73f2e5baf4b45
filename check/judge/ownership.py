"""Who was allowed to write, who was refused, and what the API said of it."""

from collections import defaultdict

from .promises import MOVES_END, NO_ERRORS, ONE_OWNER, SAFE_ABORT, WHOLE_VMS, show
from .service import LIMIT_S
from .turns import CHANGES


def violations(record, turns):
    yield from _answers(record, turns)
    yield from _calls(record, turns)
    yield from _settlements(record, turns)


def _answers(record, turns):
    for io in record["io"]:
        turn = turns.of(io)
        if io.result == "ok":
            if io.op in CHANGES and turn.is_aborted:
                yield SAFE_ABORT, f"{show(io)} came from an aborted destination"
            elif io.op in CHANGES and turn.is_fenced_at(io.start):
                yield ONE_OWNER, f"{show(io)} was sent after the switch at {turn.fenced:.4f} s"
            elif io.op in CHANGES and turn.needs_call and io.end < turn.switch_sent:
                yield ONE_OWNER, f"{show(io)} was not held, though the source had not let go"
        elif not _may_fail(io, turn, record["outage"]) and (
                turn.is_vhost or not _lacked_room(io, record["no_room"])):
            yield NO_ERRORS, show(io)


def _may_fail(io, turn, outages):
    if io.op == "connect" or io.result == "unanswered":
        return True  # These are judged by how long they took.
    if turn.is_vhost:  # Its connection outlives its agent.
        return io.result == "closed" and io.end >= turn.may_be_fenced
    if io.result == "closed" and any(
            outage.host == turn.host and outage.start <= io.end and io.start <= outage.end + 1
            for outage in outages):
        return True
    return io.result in ("EPERM", "closed") and io.end >= turn.may_be_fenced


def _lacked_room(io, spells):
    """A trim needs no room. A write must find some within 10 s of a second replica's having it."""
    return io.result == "ENOSPC" and io.op in ("write", "zero") and any(
        spell.start <= io.end <= spell.end + LIMIT_S for spell in spells)


def _calls(record, turns):
    for call in record["call"]:
        turn = turns.of(call)
        if call.ok and call.step in ("switch", "finish") and turn.is_aborted:
            yield SAFE_ABORT, f"both the abort and this succeeded: {call}"
        elif not (_is_forgotten(call, turn, record["catalog_loss"])
                  if getattr(call, "status", None) == 404 else _is_fitting(call, turn)):
            yield MOVES_END, str(call)


def _is_forgotten(call, turn, losses):
    """Only an aborted migration may be, and only by a catalog that was lost since the abort."""
    return call.step != "begin" and turn.is_aborted and any(
        turn.abort_sent <= loss.end and loss.start <= call.end for loss in losses)


def _is_fitting(call, turn):
    if call.step == "look":
        return call.state == ("aborted" if turn.is_aborted else "finished")
    if call.ok:
        return True
    if call.step == "abort":
        return call.code == "already_switched" and turn.claim_sent <= call.end
    return call.step != "begin" and call.status == 409 and turn.abort_sent <= call.end


def _settlements(record, turns):
    generations = defaultdict(set)
    for settled in record["settled"]:
        owner = turns.owner_after(settled)
        hosts = {settled.host, *(host for host, _ in settled.owners)}
        generations[owner.vm, owner.number].update(number for _, number in settled.owners)
        if hosts != {owner.host} or len(generations[owner.vm, owner.number]) > 1:
            promise = SAFE_ABORT if turns.of(settled).is_aborted else WHOLE_VMS
            yield promise, f"all should be with {owner.host}, in one generation: {settled}"
