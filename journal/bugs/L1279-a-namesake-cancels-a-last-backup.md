# L1279: a new VM of the same name cancelled a stopped VM's last backup

## Status

Fixed from cluster version 22. By reading, a rebuild of the catalog while both backups wait still forgets the earlier VM's.

## Who found it

An independent tester, trying to break the fix of L906.

## How it showed

While no worker ran, a VM wrote and stopped, and other volumes were attached under its name. Its last writes were never backed up, and `status` was ok.

## Cause

A name has one job, and the new VM's replaced the old one's.

## Fix

The new job keeps the volumes of up to 32 earlier VMs that are owed a last backup. Those take turns with its own, and one of its own follows each, so that the newest backup is the present VM's. See [the decision](../a-backup-job-follows-its-vm.md).

## What it cost

A field in a job's row. Until the new VM's first backup, which is due at once, a restore by name gives the earlier VM, as it did before.

## Tests

`a_new_vm_of_the_same_name_cancels_no_last_backup`, `a_namesakes_last_backup_holds_up_no_other_and_never_stays_the_newest`, and the case [`namesake_cancels_a_last_backup`](../../crates/baton/tests/cases/namesake_cancels_a_last_backup.sh).
