# W200: after a promotion, the undone update keeps the cluster full

A tester of backups found it, in H103's fix.

## How it showed

An update filled a cluster, and its standby was promoted. One volume of 200 MiB, with no snapshot, went on taking 370 MiB of each node's 400. Its VM got ENOSPC.

## Cause

A revert keeps its snapshot until it has copied the old blocks back. That copying waited for room, even where it would only overwrite the update's blocks.

## Fix

Once its snapshot is deleted, as a promotion's is, a revert fills an extent on a full node if each block goes where there is a unit already.

Three things still held it up:

- **A replica that had filled first** had missed some of the update, and waited for room to catch up. The revert now ends without it, as without one that is away. It then frees the snapshot's room, and repairs from its peers.
- **Blocks that the update had zeroed** need new room to be copied back. An update now zeroes nothing until all of its writes, to all of its disks, have fitted.
- **Blocks that the guest trimmed after the revert** were thought to need room, and no longer are.

Letting those fetches use a node's last margin was not tried: it could exhaust the node, and so stop other volumes' overwrites. [W225](W225-a-revert-undoes-a-trim-on-full-nodes.md) is what is left.

## Tests

The three tests that begin with `a_revert_to_a_deleted_snapshot_ends_on_full_nodes`, and have no mark, fail without their fixes.
So does `a_promoted_standby_frees_the_room_of_an_update_that_would_also_have_zeroed_blocks`, on real processes. The tester's case passed three times in three.

## Cost

No format has changed. The replica that is left behind lacks the reverted blocks until it has repaired them. A follower keeps 16 bytes in memory for each range that an update zeroes.

## What a tester of the fix found

200 reverts matched a model under power cuts. On fuller nodes two were still filling after 60 s, which may be W225.
