# W380: a standby that is as of a backup by 0.2.0 takes another cluster's VM

**Status:** fixed.

## How it showed

A tester of the operator's tools had a second cluster back up the same name to the repository. The standby was overwritten with it (D6). The right backup stays in the repository. Release 0.2.0 does the same.

## Cause

Backups of 0.2.0 name neither their cluster nor their volumes.

## Fix

The VM's own next backup names the one that it follows, but only if that one's snapshot is still there, and pruning may take it before the standby looks. A later one then has nothing that a stranger's lacks.
So the only cure is to refuse both. A standby now applies a backup only if both it and the last one are known to be from one cluster. `--accept ID` is the operator's word for any other, and needs no refill.
A shared pack is no proof, since any cluster may resume a backup that was cut short.

## Tests

`a_standby_that_is_as_of_the_last_releases_backup_refuses_another_clusters`, `a_standby_applies_a_backup_that_names_no_cluster_once_it_is_accepted…`, and `a_standby_takes_only_what_is_known_to_be_from_its_cluster`.

## Cost

While 0.2.0 makes the backups, each one needs `--accept`.

## A second way

The tester of L277's fix showed the same if 0.2.0 made the other cluster's backup, though the standby's record named its cluster.
