# L27: a clone that was made during a salvage of its source lost its snapshot

## How it showed

A volume that was served was sent back to a copy that had been set aside. Before its replicas had heard of that, a clone was made from one of its snapshots, and the snapshot was then deleted.
The clone never filled, and its reads failed. The reviewer of [L23](L23-deletion-overtakes-salvage.md)'s fix found the gap by reading, and the author showed it on real processes.

## Cause

The order to salvage carries the pins that the catalog has at that moment. A later clone's pin went to the history that was ending. It was committed again only when the salvage was completed, and a deletion could come first.
That is no mere instant: the old history serves until the news reaches it, and a controller that dies leaves the completion to the reconciler.

## Fix

The record that deletes a snapshot carries the pins of the clones that still fill from it. No clone can be made after the deletion is in the catalog, so that list is complete,
and no history can apply the deletion without it. That also covers a pin that only a rebuild has given, and one that `trust-disks` has lost.

## Tests

`a_clone_that_is_made_while_its_source_goes_back_to_another_copy_outlives_its_snapshot`.

## Cost

A new record in version 18, and a new field in a row. Deleting a snapshot takes one more read of the catalog for each of its volumes.

## Review

A tester read the change, and deleted a filling clone's snapshot and source while the source's nodes were down. The source was salvaged from a copy that lacked the pin, with the catalog intact, lost, or rebuilt twice. The clone got all its data each time. The race with an order to salvage was only read. Nothing was found.
