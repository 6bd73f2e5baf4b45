# L1279: a new VM of the same name cancelled a stopped VM's last backup

## Status

Fixed from cluster version 22.

## Who found it

An independent tester, trying to break the fix of L906.

## How it showed

While no worker ran, a VM wrote and stopped, and other volumes were attached under its name. Its last writes were never backed up, and `status` was ok.

## Cause

A name has one job, and the new VM's replaced the old one's.

## Fix

The new job keeps the volumes of up to 32 earlier VMs that are owed a last backup. Those take turns with its own, and one of its own follows each, so that the newest backup is the present VM's. See [the decision](../a-backup-job-follows-its-vm.md).

A rebuild groups a name's volumes by the generation at which they left. Each earlier group that is owed a backup becomes a namesake of the job.

## What it cost

A field in a job's row. Until the new VM's first backup, which is due at once, a restore by name gives the earlier VM, as it did before.

## What is left

At version 21 a job's row has room for one VM. Two ways round that were weighed, and neither was built:

- To keep the old job until its backup is made loses the new VM's instead, if that stops first. It also holds up a running VM's backups for as long as an old disk is unavailable.
- To put both VMs' volumes in one job gives the new VM's backup a stranger's disks.

A second row under a made-up name would work, at the price of a second kind of job that only lives until the cluster is finalised. There was no time for it.

## Tests

`a_new_vm_of_the_same_name_cancels_no_last_backup`, `a_namesakes_last_backup_holds_up_no_other_and_never_stays_the_newest`, and the case [`namesake_cancels_a_last_backup`](../../crates/baton/tests/cases/namesake_cancels_a_last_backup.sh).

Also `a_rebuild_forgets_the_last_backup_of_no_namesake`. For what is left, `a_new_vm_of_the_same_name_cancels_no_last_backup_at_version_21` is expected to fail.
