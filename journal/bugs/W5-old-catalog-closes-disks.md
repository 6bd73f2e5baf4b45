# W5: an old catalog closed running VMs' disks

## How it showed

A restored controller first heard a node that had been down since the backup, or the backup was from just before a power cut. The catalog passed for current, and closed every newer export.

The review that made the list found it.

## Cause

An export was closed because the catalog lacked it. And a node's mark can be a minute old after a power cut.

## Fix

Such an export is closed only if one of its volumes' logs says that the grant is over, or if they have all been deleted. If the log still has the grant, the catalog counts as old.
So it does if a node holds a volume that it has never had. Neither needs a mark, and a host can fake neither.

Such a catalog also answered calls, until some node or log contradicted it. A controller now keeps a second copy of its mark in systemd's runtime folder, or else in `data`, with the ids of the machine's boot and of that file.
If its other files are restored with no reboot, that copy shows it. After a reboot, or if that file was replaced, it waits for most nodes, where one used to do.
A salvage needs calls just when most nodes are gone, so `baton catalog trust` ends that wait. [W280](W280-an-old-catalog-that-most-nodes-vouch-for.md) is left.

## Tests

`an_old_catalog_that_one_stale_node_vouches_for…`, `a_controller_whose_files_are_restored…`, `a_rebooted_controller_goes_on…` and `a_backup_from_just_before_a_power_cut…`.

## Cost

A controller that reboots while half of the nodes or more are down holds calls and repairs until they return, or an operator trusts it. The first start after an upgrade has no bookmark to go by, and counts as a reboot ([W353](W353-a-backup-from-before-the-upgrade.md)).
An export that is over stays open, and fenced, while its volumes have no majority. A node with a volume that the catalog never had now stops all calls until a rebuild, where it only raised a warning.

## Review

A reviewer looked for false alarms. None stopped 11,000 random steps among kills and removals. The rest is by reading. A shard lists the same volumes to the audit as to a rebuild, so one rebuild ends an alarm. A grant's row outlives its release in a detach, an abort and a finish, so a host can raise none.
One remains, and is the cost above: a node that returns with a leftover of a deleted volume, whose tombstones were all gone when the catalog was lost. The rebuild then brings that volume back (W17).
No fix is possible there. With the catalog and every tombstone gone, such a leftover is in every byte like the last copy of a volume that was never deleted, and that must not be erased.
