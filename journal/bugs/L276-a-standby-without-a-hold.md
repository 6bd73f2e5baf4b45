# L276: a standby with read-only keys took another cluster's first backup

## How it showed

A tester of L231's fix found it by reading. The standby's last backup is pruned, and another cluster backs up a VM of that name. The standby is overwritten with it (D6).

## Cause

A standby knows its cluster from its last backup's manifest. With read-only keys it can't hold that.

## Fix

Pruning leaves a later backup of the same volumes. So the standby goes on only if all the backups after its own are from one cluster. [L277](L277-a-standby-whose-backups-are-deleted.md) needed more.

## Tests

`a_standby_whose_backup_was_pruned_refuses_another_clusters`, which removes the hold by hand, and `a_pruned_backups_cluster_is_told_by_the_later_backups_alone`.

## Cost

Such a standby reads the manifests of the backups since its last.

## What a tester of the fix found

On a read-only mount, the standby followed through pruning, and refused the other cluster. It then refused its own cluster too until the foreign backup was deleted, which the error does not advise.
