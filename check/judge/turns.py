"""When each turn, meaning one set of a VM's exports, may have lost the disks, and when it must."""

from collections import defaultdict
from dataclasses import dataclass
from math import inf

CHANGES = ("write", "trim", "zero")


@dataclass
class Turn:
    vm: str
    number: int
    host: str
    style: str
    held_by: str | None = None  # The source's host, if the migration holds this turn's writes.
    is_vhost: bool = False  # It holds a request, and its queue, in place of EPERM or ENOSPC.
    begin_sent: float = -inf
    switch_sent: float = inf  # Its first switch or finish was sent,
    switch_done: float = inf  # and the first succeeded.
    claim_sent: float = inf  # Its first write, switch or finish was sent,
    claim_done: float = inf  # and the first succeeded.
    abort_sent: float = inf
    abort_done: float = inf
    may_be_fenced: float = inf  # Before this, it must not be refused.
    fenced: float = inf  # After this, no write of its may land.

    @property
    def is_aborted(self):
        return self.abort_done < inf

    @property
    def needs_call(self) -> bool:
        """Its writes are held, and only a call can end that: the source has written meanwhile."""
        return self.style in ("held_live", "run_twice")

    def is_fenced_at(self, time):
        return time > min(self.fenced, self.abort_done)

    def note_claim(self, start, end, is_ok):
        self.claim_sent = min(self.claim_sent, start)
        if is_ok:
            self.claim_done = min(self.claim_done, end)


class Turns:
    def __init__(self, record):
        self._turns = {(entry.vm, entry.turn): Turn(entry.vm, entry.turn, entry.host, entry.style,
                                                    getattr(entry, "held_by", None),
                                                    getattr(entry, "is_vhost", False))
                       for entry in record["turn"]}
        for io in record["io"]:
            if io.op in CHANGES:
                self.of(io).note_claim(io.start, io.end, io.result == "ok")
        for call in record["call"]:
            turn = self.of(call)
            if call.step in ("switch", "finish", "detach"):
                turn.note_claim(call.start, call.end, call.ok)
                turn.switch_sent = min(turn.switch_sent, call.start)
                turn.switch_done = min(turn.switch_done, call.end if call.ok else inf)
            elif call.step == "begin":
                turn.begin_sent = call.start
            elif call.step == "abort" and call.ok:
                turn.abort_sent, turn.abort_done = call.start, call.end
        self._fence_by_later_turns()

    def __iter__(self):
        return iter(self._turns.values())

    def of(self, entry):
        return self._turns[entry.vm, entry.turn]

    def owner_after(self, entry):
        """The turn that has the disks once the entry's own migration has ended."""
        number = entry.turn
        while self._turns[entry.vm, number].is_aborted:
            number -= 1
        return self._turns[entry.vm, number]

    def source_of(self, turn: Turn) -> Turn:
        """The turn that had the disks when this one's migration began."""
        earlier = (self._turns[turn.vm, number] for number in reversed(range(turn.number)))
        return next(it for it in earlier if not it.is_aborted)

    def _fence_by_later_turns(self):
        sent, done = defaultdict(lambda: inf), defaultdict(lambda: inf)
        for turn in sorted(self, key=lambda turn: -turn.number):
            turn.may_be_fenced = min(sent[turn.vm], turn.abort_sent)
            turn.fenced = done[turn.vm]
            if not turn.is_aborted:
                sent[turn.vm] = min(sent[turn.vm], turn.claim_sent)
                done[turn.vm] = min(done[turn.vm], turn.claim_done)
