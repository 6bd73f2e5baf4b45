# L905: a VM's start costs its standby a disk

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A VM got its disks one at a time, and the schedule backed it up with the first alone. A restore by name omitted the data disk, and a standby's promotion deleted it.

## Cause

A backup took the attachment's disks of the moment for the whole VM.

## Fix

A backup also has the detached volumes that still belong to its VM: see [the decision](../a-vms-detached-disks.md). One that can't be snapshotted is listed in `left_out`.

A promotion keeps a disk that the last update has dropped. It clones it as `NAME.former-ID`, so that no VM is given disks of two instants by their usual names. If that fails, the disk stays under its own name, with a warning.

A backup with `--snapshot` works out the VM's disks in the same way, and lists those that the snapshot lacks.

Each manifest goes on naming an unplugged disk for as long as it is the VM's, and a standby keeps its copy for that long. So it deletes only a disk that was deleted, or given to another VM.

## What it cost

A disk that is unplugged for good stays in the backups for an hour, and for at least two backups.

A standby keeps the room of an unplugged disk until that is deleted. Each backup asks for each such volume, up to 256.

## Tests

`a_backup_of_a_vm_that_is_starting_has_the_disks_that_it_has_yet_to_get`, `a_promotion_keeps_a_former_disk_under_another_name`, and `a_volume_leaves_the_backups_once_its_vm_has_run_without_it_for_an_hour`.

Also `a_given_snapshot_of_a_vm_that_is_starting_does_not_pass_for_all_of_it` and `a_standby_keeps_an_unplugged_disk_for_as_long_as_it_is_its_vms`.
