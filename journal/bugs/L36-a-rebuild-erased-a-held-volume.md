# L36: a rebuild from a backup erased a deleted volume's snapshots

## Status

Its fix is replaced by [whole rebuilds](../whole-rebuilds.md).

## How it showed

A deleted volume was kept for its snapshot. The catalog was backed up, and then the replicas moved. The backup was restored and rebuilt while their new nodes were down.
When those returned, all three replicas were erased. A tester found it.

## Cause

No node that answered had the volume, and the nodes of the backup's placement had all answered. So the rebuild recorded it as erased, which is final.

## Fix

A rebuild erases a volume only on a tombstone. If whole volumes could be on the absent nodes, it keeps every volume that the old catalog has, deleted or not, and reports it as missing.
Otherwise it leaves the volume out, and says so. A node that brings it back makes the catalog old.

## Tests

`a_rebuild_from_a_backup_keeps_the_snapshot_of_a_deleted_volume…` and `a_held_volume_that_may_have_moved…`.

## Cost

After an incomplete rebuild, a volume that is in truth gone may be listed as unavailable until the next.

## Review

A tester ran the first script again, and the snapshot was intact. By reading, a rebuild now erases only on a tombstone. Nothing was found.
