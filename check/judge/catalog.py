"""A catalog that was lost must say so, and come back as it was. No number may come twice."""

from .promises import NO_REUSE, REBUILT

HELD = 503
KEPT = ("status", "name", "id", "size_bytes", "limits", "owner", "generation", "host", "volumes",
        "exports", "exported", "created", "attachment", "from", "to", "state", "migration")


def violations(record, turns):
    for loss in record["catalog_loss"]:
        if loss.status != HELD or not loss.problems:
            yield REBUILT, f"calls must be held, and the status must say why: {loss}"
    for inventory in record["inventory"]:
        if inventory.returned:  # A host was away for the rebuild, and only it knows its URIs.
            yield from _changes(_without_uris(inventory.before), _without_uris(inventory.after))
        yield from _changes(inventory.before, inventory.returned or inventory.after)
    names = {}
    for volume in record["created"]:
        if (other := names.setdefault(volume.id, volume.name)) != volume.name:
            yield NO_REUSE, f"{other} and {volume.name} both got the id {volume.id}"
    highest = {}
    for settled in record["settled"]:
        owner = turns.owner_after(settled).number
        for _, generation in settled.owners:
            number, other = highest.get(settled.vm, (-1, owner))
            if other != owner and generation <= number:
                yield NO_REUSE, f"turn {other} had generation {number}, and then: {settled}"
            highest[settled.vm] = generation, owner


def _changes(before, after):
    for path in before:
        for key in KEPT:
            if (was := before[path].get(key)) != (now := after[path].get(key)):
                yield REBUILT, f"{path} had {key} {was}, and then {now}"


def _without_uris(value):
    if isinstance(value, dict):
        return {key: _without_uris(item) for key, item in value.items() if key != "exports"}
    return list(map(_without_uris, value)) if isinstance(value, list) else value
