# L1162: deleting a former disk cancels a last backup

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

While no worker ran, a VM had a disk plugged in and unplugged, wrote to its root, and stopped. The unplugged disk was deleted. The job vanished, the root's last writes were in no backup, and `status` was ok. 0.4.0 does not have it: it came with L906's fix.

## Cause

Until its next backup, a VM that has gained a disk keeps in its job the volumes that have left (`Job::set_volumes`). `is_whole` (`control/src/backups/schedules.rs`) needs all of the job's volumes.

## Fix

From version 22 a job records the volumes that its VM last ran with, and only the loss of one of those counts (`Job::lost_with`). Where that is not known, and the job may hold former disks, whatever is left is backed up. That rule alone was tried first, but a VM that was really deleted then kept its job.

## What it cost

A field in a job's row, from version 22. Before that, or after a rebuild, a VM that is partly deleted may get a last backup of the rest.

## Tests

The unit test `a_former_disk_that_goes_to_another_vm_cancels_no_last_backup`, and the case [`deleted_former_disk_cancels_a_backup`](../../crates/baton/tests/cases/deleted_former_disk_cancels_a_backup.sh).
