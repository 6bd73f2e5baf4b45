# W329: a rollback to 0.2.0 can fill nodes that have room

**Status:** ended, since nothing can be rolled back to 0.2.0 any more.

## How it showed

A tester of upgrades had a plain volume trim in 1,000 extents between each of ten snapshots. Its nodes were 15% full. Back on 0.2.0 they were 140% full, and another volume's write got ENOSPC (O9, U3).
Upgrading again mends it, and no data is lost.

## Cause

0.2.0 counts 64 KiB for each row that such a trim makes. That is its own bug, [W217](W217-trims-around-two-snapshots.md).

## Why it stayed open

The new build can't keep those rows from being made: no trim may be refused (C17), and each must hide its block from the volume but not from the snapshot.

It could count as 0.2.0 does until the cluster is finalised. The same write would then get ENOSPC before the rollback, and so in every unfinalised cluster, and not only in those that roll back. That is worse.

The fix of [W155](W155-a-fragmented-node-loses-a-drive.md) needs no such choice, since the slabs that it frees are free on 0.2.0 too.

## Test

`upgrade::room::trims_between_snapshots_take_no_more_room_after_a_rollback` showed it.

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). Nothing that this build writes can be rolled back to 0.2.0. `upgrade::waiting::one_old_member_keeps_the_others_waiting_and_the_old_release_can_be_put_back` shows that.
