# W200: after a promotion, the undone update keeps the cluster full

A tester of backups found it, in H103's fix. It is fixed in part, and stays open.

## How it showed

An update filled a cluster, and its standby was promoted. One volume of 200 MiB, with no snapshot, went on taking 370 MiB of each node's 400. Its VM got ENOSPC.

## Cause

A revert keeps its snapshot until it has copied the old blocks back. That copying waited for room, even where it would only overwrite the update's blocks.

## Fix

Once its snapshot is deleted, as a promotion's is, a revert fills an extent on a full node if each block goes where there is a unit already.

## What is left

A replica that filled first has missed some of the update's writes. It seems to need room to catch up, and the revert waits for it. That was so in 1 of 7 runs on real processes,
where one node held 2 MiB less than the others. Copying back blocks that the update had zeroed takes room too. In both cases the revert ends only once room is added.

Letting those fetches use a node's last margin was not tried: it could exhaust the node, and so stop other volumes' overwrites.

## Tests

`a_revert_to_a_deleted_snapshot_ends_on_full_nodes`. The same with `_though_one_has_missed_a_write` is expected to fail.

## Cost

None.
