# W5: an old catalog closed running VMs' disks

## How it showed

A restored controller first heard a node that had been down since the backup, or the backup was from just before a power cut. The catalog passed for current, and closed every newer export.

The review that made the list found it.

## Cause

An export was closed because the catalog lacked it. And a node's mark can be a minute old after a power cut.

## Fix

Such an export is closed only if one of its volumes' logs says that the grant is over, or if they have all been deleted. If the log still has the grant, the catalog counts as old.
So it does if a node holds a volume that it has never had. Neither needs a mark, and a host can fake neither.

**Still open:** an old catalog answers calls until some node or log contradicts it. `an_old_catalog_that_one_stale_node_vouches_for_answers_no_call` shows that.
The controller and the stale node are in every byte as they would be had the other nodes died at the time of the backup, and a salvage then needs those calls.
Untried: a controller whose machine has rebooted could wait for most nodes, or for an operator's word. Beside a power cut, nodes would also have to flush each mark before a call is answered.

## Tests

`an_old_catalog_that_one_stale_node_vouches_for…` and `a_backup_from_just_before_a_power_cut…`.

## Cost

An export that is over stays open, and fenced, while its volumes have no majority. A node with a volume that the catalog never had now stops all calls until a rebuild, where it only raised a warning.

## Review

A reviewer looked for false alarms. None stopped 11,000 random steps among kills and removals. The rest is by reading. A shard lists the same volumes to the audit as to a rebuild, so one rebuild ends an alarm. A grant's row outlives its release in a detach, an abort and a finish, so a host can raise none.
One remains, and is the cost above: a node that returns with a leftover of a deleted volume, whose tombstones were all gone when the catalog was lost. The rebuild then brings that volume back (W17).
No fix is possible there. With the catalog and every tombstone gone, such a leftover is in every byte like the last copy of a volume that was never deleted, and that must not be erased.
