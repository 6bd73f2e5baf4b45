# H103: a standby can't be promoted once an update has filled its cluster

A tester of backups found it.

## How it showed

An update failed for lack of room. `baton standby promote` then got 507, though the last whole backup was there.

## Cause

A promotion reverts the half-written volumes, and a revert is refused unless its nodes have room to copy the old blocks back.

## Fix

A promotion's revert goes ahead without that room. The volume reads as its snapshot at once, and the copying waits for room.

## Tests

`a_standby_whose_update_has_filled_its_cluster_is_promoted`.

## Cost

The cluster is still full, so the VM's writes may get ENOSPC until [the revert has ended](W200-an-undone-update-keeps-the-cluster-full.md).

## What a tester of the fix found

The promotion read right with two disks, but left the nodes full (W200).
