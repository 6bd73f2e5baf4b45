# W128: a rebuild after a salvage undoes a snapshot's deletion

A tester of the operator's tools found it.

## How it showed

A snapshot from before a rebuild was deleted while n1 was down. The other two nodes lost their disks, and the volume was salvaged from n1. The next rebuild listed the snapshot again.

## Cause

A salvage tells its remnant of the snapshots that the catalog lacks. It left out those from before the last rebuild, which that rebuild might have dropped.

## Fix

The deletion of such a snapshot leaves a row in `erased`, and a salvage goes by it. There are at most as many of those rows as there were snapshots at the rebuild.

## Tests

`a_snapshot_from_before_a_rebuild_stays_deleted_through_a_salvage_and_another`.

## Cost

None to speak of. Every version has that table, so it works before finalising.

## What a tester of the fix found

It held through old and lost catalogs, and beside nodes of 0.2.0.
