# L23: a snapshot's deletion overtook a salvage

## How it showed

A clone was filling from a snapshot whose volume was salvaged, from a copy that lacked the clone's pin. The snapshot's deletion reached the new target first, and the clone lost all that it had yet to copy.

## Cause

The pins were committed again only after the salvage, by the same call. A deletion that was waiting for a target came before them.

## Fix

The order carries the pins of all the filling clones, and the new history begins with them. No record can come first, and the controller need not survive the order.

## Tests

`a_clone_outlives_the_deletion_of_its_snapshot_during_a_salvage_of_its_source`.

## Cost

The order's format.

## Review

Not yet reviewed.
