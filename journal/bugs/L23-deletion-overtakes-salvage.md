# L23: a snapshot's deletion overtook a salvage

## How it showed

A clone was filling from a snapshot whose volume was salvaged, from a copy that lacked the clone's pin. The snapshot's deletion reached the new target first, and the clone lost all that it had yet to copy.

The review that made the list found it.

## Cause

The pins were committed again only after the salvage, by the same call. A deletion that was waiting for a target came before them.

## Fix

The order carries the pins of all the filling clones, and the new history begins with them. No record can come first, and the controller need not survive the order.

## Tests

`a_clone_outlives_the_deletion_of_its_snapshot_during_a_salvage_of_its_source`.

## Cost

The order's format.

## Review

A reviewer lost the clone all the same, with `catalog rebuild --accept-incomplete` before the salvage. The rebuild knew a clone only by its pin, which the copy lacked, so the order had none.
That is mended: a rebuild gives such a clone a new pin, by what its own log says. `a_clone_outlives_its_snapshot_though_a_rebuild…` failed before.
By reading, the order lacks the pin of a clone that is created in the instant before a volume that is served goes back to another copy. That could lose the clone, and is [L27](L27-a-clone-made-during-a-salvage.md).
