# W1661: a stopped VM's last backup that lacks a lost disk passes for whole

## Status

Open. It came with the fix of [L906](L906-last-writes-are-never-backed-up.md), and is in no release.

## Who found it

An independent tester, trying to break that fix.

## How it showed

A VM stopped while no worker ran, and its data disk was deleted. Then the catalog was rebuilt, or another VM had the name and was deleted. The last backup had only the root, and left nothing out by its own account. A restore by name exited with 0, and a standby applied it. The earlier, whole backup stayed.

## Cause

A rebuilt job, and a namesake's, have no record of the volumes that the VM stopped with (`control/src/backups/job.rs`). So the worker drops the missing disk silently.

## Fix

None was built. The worker could count as left out each disk of the previous backup that is gone, and was not unplugged.

## Tests

The case [`last_backup_hides_a_lost_disk`](../../crates/baton/tests/cases/last_backup_hides_a_lost_disk.sh) is expected to fail.
