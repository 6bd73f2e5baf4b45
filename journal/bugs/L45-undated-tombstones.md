# L45: a stale tombstone still erased a volume that was in use

## Status

Its fix is replaced by [whole rebuilds](../whole-rebuilds.md).

## How it showed

A tester found it, trying to break the fix of [L40](L40-a-stale-tombstone.md). Only n3 heard of a deletion, a rebuild brought the volume back, and a VM wrote to it.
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

**What that left,** found by its author and its reviewer, by reading. An incomplete rebuild still made a deletion final, if it started from a backup or found an old copy. A backup's deletion of a snapshot was final. A snapshot's use was forgotten with its export.
And two rebuilds that share no node may choose about the same era.

The shared cause was that a rebuild gave its own era to every deletion that it took in, and the controller then erased on the row's word alone. Now:

- **A deletion keeps its era** in its row, through any number of rebuilds.
- **One that is older than the catalog is weighed again before it erases:** against the shard's copies, or against the log that it would go into. A later use makes the catalog old. Nothing is erased on a node that has yet to list its volumes.
- **Every use leaves its era in the log.** An export, a clone, a revert, a change and a repeated creation commit a label, if their subject is from before the rebuild.
- **A deletion of what is out of reach is dated by the last era that its volume is known to have seen.** Rebuilds that share no node can't be ordered without clocks, so the use wins.

## Tests

`a_stale_tombstone_erases_nothing…`, `a_stale_tombstone_is_cleared…`, `a_stale_tombstone_erases_no_snapshot…` and `a_volume_that_came_back_and_was_used_stays_deleted…`, on real processes.
What was left has `a_backups_deletion_erases_no_volume…`, `a_deletion_erases_no_volume_in_use_whose_nodes_answered…`, `a_deletion_after_one_rebuild_erases_nothing…` and `no_stale_deletion_erases_a_snapshot…`.
The marked test `a_leftover_makes_no_tombstone_final…` was [changed](../replaced-tests.md#deletions).
The siblings have tests of the plan alone: `an_old_catalogs_deletion_counts_unless…` and `a_tombstone_is_not_made_final…`.

## Cost

Two commands, an answer and the value of a tombstone have changed, in version 18. A deletion reads one more row.
Once a catalog has been rebuilt, a round of audits that finds tombstones of earlier eras reads all volumes' names, and all snapshots if one is a snapshot's.

A new label, and new fields in the state and in two rows. Those calls cost one more commit for what is from before a rebuild, so a repeated creation of that needs a majority.
A deletion made while its volume's nodes were away from an incomplete rebuild is undone, with a note, if they show a use after an earlier rebuild that no catalog or copy in reach had shown.

## Review

What was left: a tester found [L48](L48-a-use-under-an-earlier-grant.md) and [W62](W62-a-confirmed-deletion-came-back.md).

The first fix: by reading only. The era is kept and compared as described, and a repeated deletion can only raise it. Two narrow cases are not in the known issue, and neither was tried. A snapshot that came back, and is not exported at the moment, is still erased if the node with its tombstone first returns for a second rebuild. And two rebuilds that share no node may choose about the same era, so that a use after one does not outweigh a deletion after the other.

A tester reran the three scripts that first showed it, with the deletion's 503 allowed: all pass. A deletion after an incomplete rebuild erased nothing that was used after another which shared no node, also if a failed attachment or a detachment came before it. The tester found L48: an attachment or an export that a rebuild recovers keeps its old generation, so its use leaves no trace, and a later rebuild erases its volume or snapshot. The gap that the cost admits, for a snapshot of several disks, shows on real processes too.
