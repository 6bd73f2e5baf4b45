# W371: a backup from the future outranks those of a restored VM

**Status:** fixed. The first fix, below, covered one restore in place.

## How it showed

A tester of backups found it. One backup is made while the clock is ahead. The clock is set right, the VM is restored in place, and three backups are made with `--snapshot`. A restore with no id gives the first of the four, and so does a promoted standby, with no warning (C8, D6). The newest backups are not pruned.

## Cause

`of_earlier_snapshots` ordered only snapshots that share a volume, and restored volumes are new ones. So the dates decided.

## Fix

Within a cluster, a name passes from one volume to the next. So the backups of the volume that has it now are later than those of any other that had it. That needs no clock.
It also puts a late backup of the replaced volume before the restored VM's.

After a failover the two volumes are in different clusters. Only dates compare those. We tried counting a backup as older while its date is in the future, and undid that: see [W382](W382-a-slow-clock-reorders-a-failover.md).

A standby now believes the repository's markers before it turns to dates.

## Tests

`a_restored_vms_backup_is_newer_than_its_old_volumes_from_the_future` and `late_backups_of_a_replaced_volume_are_older_than_the_restored_vms`.
`a_backup_after_a_failover_is_newer_than_the_old_clusters_from_the_future` failed until the second fix.

## Cost

Two more calls of the API for each disk, with `--snapshot`.

## What a tester of the fix found

Single restores held. But a snapshot from the future still wins if the restored volume has since been deleted or restored again, or if 0.2.0 made that volume's backup: only a volume that has its name now is known to be the later one. To order two volumes by their ids has not been tried.

## The second fix

[Descent](../order-of-backups.md) orders different volumes' backups, between clusters too. Where nothing but a date in the future would decide, a restore or a follower refuses, and names both.
Its tests are `a_vm_that_was_restored_twice_and_deleted_has_its_last_snapshot_for_its_newest_backup`, `a_promoted_standbys_backups_are_the_vms_newest_though_its_catalog_is_lost`, and the backup crate's stories.
