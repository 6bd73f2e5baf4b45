# W380: a standby that is as of a backup by 0.2.0 takes another cluster's VM

**Status:** open.

## How it showed

A tester of the operator's tools had a second cluster back up the same name to the repository. The standby was overwritten with it (D6). The right backup stays in the repository. Release 0.2.0 does the same.

## Cause

Backups of 0.2.0 name neither their cluster nor their volumes.

## What a fix needs

None was built. The VM's own next backup names the one that it follows, but only if that one's snapshot is still there, and pruning may take it before the standby looks. A later one then has nothing that a stranger's lacks.
So the only cure is to refuse both. That would stop sound standbys at the upgrade, until they are deleted and filled again.

## Tests

`a_standby_that_is_as_of_the_last_releases_backup_refuses_another_clusters` is expected to fail.

## A second way

The tester of L277's fix showed the same if 0.2.0 made the other cluster's backup, though the standby's record named its cluster.
