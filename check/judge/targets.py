"""How often targets change, for each fault and with none."""

import math
from collections import defaultdict
from collections.abc import Iterator
from types import SimpleNamespace

from .promises import NO_FLAPPING

EPOCHS_FOR_A_CHANGE = 3
HANDOVERS_IN_A_MINUTE = 3
# The check's own load is enough for these, whatever the fault.
NEEDS_NO_FAULT = ("Load", "Filling")

Entries = list[SimpleNamespace]
Record = dict[str, Entries]


def violations(record: Record, _turns: object) -> Iterator[tuple[str, str]]:
    for fault, by_volume in target_changes(record):
        for volume, changes in by_volume.items():
            if _flaps(fault, volume, changes, record["ordered"]):
                targets = {it.epoch: f"{it.target} ({it.reason})" for it in changes}
                yield NO_FLAPPING, (f"{fault.name} of {fault.victims} at {fault.start:.1f} s took "
                                    f"{volume} from epoch {fault.before[volume]} to "
                                    f"{fault.after[volume]}, with these targets: {targets}")


def target_changes(record: Record) -> Iterator[tuple[SimpleNamespace, dict[str, Entries]]]:
    """Yields each fault, with the changes of each volume that this part of the record has seen.

    An epoch that nobody won is no change.
    """
    winners: dict[str, dict[int, SimpleNamespace]] = defaultdict(dict)
    for entry in record["view"] + record["takeover"]:
        winners[entry.volume][entry.epoch] = entry
    changes: dict[str, Entries] = defaultdict(list)
    for volume, by_epoch in winners.items():
        source = None
        for epoch, entry in sorted(by_epoch.items()):
            changes[volume].append(SimpleNamespace(
                epoch=epoch, source=source, target=entry.target,
                reason=getattr(entry, "reason", "unknown"), time=getattr(entry, "time", math.inf)))
            source = entry.target
    for fault in record["fault"]:
        yield fault, {volume: [it for it in changes[volume] if fault.before[volume] < it.epoch <= last]
                      for volume, last in (fault.after or {}).items() if volume in winners}


def _flaps(fault: SimpleNamespace, volume: str, changes: Entries, orders: Entries) -> bool:
    handovers = [it for it in changes if it.reason.startswith("handed over")]
    causes = _causes(handovers, [it for it in orders
                                 if it.volume == volume and fault.start - 1 <= it.time <= fault.end])
    if fault.most_changes is None:
        minutes = math.ceil((fault.end - fault.start) / 60)
        return len(handovers) - len(causes) > HANDOVERS_IN_A_MINUTE * minutes
    is_one_excused = any(cause in NEEDS_NO_FAULT for cause in causes)
    epochs = fault.after[volume] - fault.before[volume]
    return bool(len(changes) - is_one_excused > fault.most_changes
                or epochs > EPOCHS_FOR_A_CHANGE * len(changes))


def _causes(handovers: Entries, orders: Entries) -> list[str]:
    """The cause of each handover that obeyed an earlier order of its own, to leave just that node."""
    causes, unused = [], list(orders)
    for handover in handovers:
        order = next((it for it in unused if it.source == handover.source
                      and it.target in (None, handover.target) and it.time <= handover.time), None)
        if order:
            unused.remove(order)
            causes.append(order.cause)
    return causes
