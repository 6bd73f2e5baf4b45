# L1162: deleting a former disk cancels a last backup

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

While no worker ran, a VM had a disk plugged in and unplugged, wrote to its root, and stopped. The unplugged disk was deleted. The job vanished, the root's last writes were in no backup, and `status` was ok. 0.4.0 does not have it: it came with L906's fix.

## Cause

Until its next backup, a VM that has gained a disk keeps in its job the volumes that have left (`Job::set_volumes`). `is_whole` (`control/src/backups/schedules.rs`) needs all of the job's volumes.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Let only the volumes that the VM had at its stop decide whether it is gone, or back up whatever is left.

## Test

The case [`deleted_former_disk_cancels_a_backup`](../../crates/baton/tests/cases/deleted_former_disk_cancels_a_backup.sh) is expected to fail.
