# L126: after a rebuild or an export, a standby reverts a VM's writes

A tester of backups found it.

## How it showed

A VM had run on a detached standby, as in L96. After a rebuild of the catalog, or an export of the volume, the follower reverted its writes.

## Cause

The check looked only at the last owner, and took a forgotten one for an update.

## Fix

No VM gets such a volume any more (W145). For those that 0.2.0 has let through, exports are skipped, and a forgotten owner counts as a VM unless an update or a promotion is unfinished.
If one is unfinished and the history is lost too, nothing tells that VM from the update, and its writes are still reverted ([L127](L127-a-forgotten-vm-on-a-half-promoted-standby.md)).

## Tests

`a_vms_writes_to_a_standby_outlast_its_history_and_go_only_with_a_revert`.

## Cost

A standby that was detached by hand must be reverted by hand after a rebuild.
