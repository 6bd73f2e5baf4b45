# L45: a stale tombstone still erased a volume that was in use

## How it showed

A tester found it, trying to break the fix of [L40](bug-L40-a-stale-tombstone.md). Only n3 heard of a deletion, a rebuild brought the volume back, and a VM wrote to it.
Then n3 returned while the volume had no majority, or it had answered that rebuild from an empty folder and returned with its real one. The next rebuild erased the volume.

## Cause

A tombstone had no era of its own. It was given its node's, which rises as soon as a controller is heard. What said that it was older was a row, and was lost with the catalog.

## Fix

A deletion carries the era of the catalog that sends it, and the store keeps that in the tombstone. A rebuild compares it with the volume's last use, whatever the node has heard since.
The audit of a shard now clears undone deletions too, so a volume heals on a node that was not known to be behind. One with no majority holds up no other.

The tester also showed it for a snapshot that came back and was exported. Its tombstone is now cleared likewise, and is passed over if it has an export of a later era.

The author found two siblings by reading:

- The deletions in a restored catalog were final, though their volumes might have come back since the backup. They are now weighed like the shards', by that catalog's era.
- An incomplete rebuild that saw a tombstone, and none of its volume's nodes, recorded the deletion. It now leaves it to the rebuild that those nodes' return calls for.

**Still open,** found by reading: an *incomplete* rebuild that is accepted while every current replica of such a volume is away still records the deletion, if a restored catalog has it too, or if it finds only a copy from before the volume was used again.
And a restored catalog's deletion of a *snapshot* is still final.
The marked test `a_leftover_makes_no_tombstone_final…` shows the case of the old copy, in the plan alone. No fix has been tried. One would keep each deletion's era in its row, and have a shard refuse to erase a replica that has been used since.

## Tests

`a_stale_tombstone_erases_nothing…`, `a_stale_tombstone_is_cleared…`, `a_stale_tombstone_erases_no_snapshot…` and `a_volume_that_came_back_and_was_used_stays_deleted…`, on real processes.
The siblings have tests of the plan alone: `an_old_catalogs_deletion_counts_unless…` and `a_tombstone_is_not_made_final…`.

## Cost

Two commands, an answer and the value of a tombstone have changed, in version 18. A deletion reads one more row.
Once a catalog has been rebuilt, a round of audits that finds tombstones of earlier eras reads all volumes' names, and all snapshots if one is a snapshot's.

## Review

By reading only. The era is kept and compared as described, and a repeated deletion can only raise it. Two narrow cases are not in the known issue, and neither was tried. A snapshot that came back, and is not exported at the moment, is still erased if the node with its tombstone first returns for a second rebuild. And two rebuilds that share no node may choose about the same era, so that a use after one does not outweigh a deletion after the other.
