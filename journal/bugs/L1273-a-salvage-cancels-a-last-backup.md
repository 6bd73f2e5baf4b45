# L1273: a salvage cancelled a stopped VM's last backup, or dropped a disk from it

## Status

Fixed.

## Who found it

An independent tester, trying to break the fix of L1163.

## How it showed

A stopped VM's last backup waited for a disk that had lost two nodes, and the operator salvaged that. If the VM had stopped in one call, its job vanished. If it had stopped one disk at a time, the last backup lacked that disk, and a restore said nothing.

## Cause

The salvaged volume has a new id and named no VM. So the job took the old one for deleted, and the worker took the new one for a stranger's.

## Fix

The new volume inherits the old one's last VM, and its place in the job. That is in the salvage's commit, or if the old one is still attached, in the commit in which it leaves. See [the decision](../a-backup-job-follows-its-vm.md).

In a rebuild, a salvaged volume that has no label inherits that of the one that it replaces, or else the name of its last owner. A survey then gives it a label of its own. If it had no second node yet, the job waits until the rebuild has recorded the salvage again.

## What it cost

Nothing.

## Tests

`a_salvaged_volume_takes_its_place_in_the_last_backup`, and the case [`salvage_cancels_a_last_backup`](../../crates/baton/tests/cases/salvage_cancels_a_last_backup.sh).

Also `a_salvaged_volume_is_in_the_last_backup_after_a_rebuild`.
