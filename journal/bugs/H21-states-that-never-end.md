# H21: migrations, attachments and rebuilds that could never end

## How it showed

A VM could not be moved off a host that died while it was given a disk. A disk that lost every replica during a migration locked the VM's other disks for ever. No rebuild was complete after a lost volume had been deleted and its nodes revoked.

The review that made the list found it.

## Cause

A migration waited for the joining disk, which needed the host. Every step of a migration needed every disk, and a deletion needed the detach. A rebuild counted revoked nodes as absent for a deleted volume.

## Fix

A migration from a host that is down first undoes the disks that are joining. A disk can be deleted out of a migration if no node has a copy, and none of its nodes can return with one.
A rebuild drops a deleted volume that no node has, and that none of the absent ones could have.

## Tests

`a_vm_is_rescued_from_a_host_that_died…`, `a_vms_sound_disk_can_be_freed…`, `a_migrating_disk_is_deleted_only_once…` and `a_rebuild_is_complete_once_a_lost_volume…`.

## Cost

The deletion of a migrating disk asks every shard before it is refused.

## Review

By reading. A disk that had been salvaged to a node where it was not placed counted as lost for good while that node was down, and so could be deleted out of a migration. The mend under [L14](L14-two-salvages.md) covers that too. Nothing else was found.
