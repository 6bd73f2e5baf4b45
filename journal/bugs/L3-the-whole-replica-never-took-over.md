# L3: once an old disk was noticed, the whole replica never took over

## How it showed

The old disk won an election with the laggard, and the owner's word stopped it. The whole replica returned with a lower epoch, and could never win. A salvage that named no node took the old copy.

The outside check found it, in the review that made the list.

## Cause

The old disk had been allowed to begin an epoch.

## Fix

[It no longer is](L1-old-disks.md). Without a reboot it is found out at its start. After one it waits for the whole replica, whose log is then its bar.

If an operator trusts a disk that has lost writes, the histories still fork. The whole copy is then [set aside](L2-diverged-replicas.md), and a salvage must name its node. OPERATIONS.md says so.

## Tests

`the_replica_that_has_the_writes_takes_over_however_long_it_was_away`, and `a_disk_that_goes_back_in_a_reboot_loses_nothing` on real processes.

## Cost

As L1.

## Review

By reading, with [L1](L1-old-disks.md#review), whose two losses had this shape too. Nothing else was found.
