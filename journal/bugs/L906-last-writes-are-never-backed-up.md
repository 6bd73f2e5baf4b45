# L906: last writes are never backed up

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A VM's last writes were in no backup, and nothing was due, in three cases: two nodes paused as it stopped, the catalog was rebuilt after it stopped, or a disk was unplugged.

## Cause

1. A disk whose fence is late is set aside in an attachment of its own. The job took that for another VM's, and ended.
2. A rebuild dropped every job, and made new ones only for attached VMs.
3. Only the gain of a disk made a backup due.

## Fix

1. A disk that is set aside is still its VM's. The backup is owed, and can be claimed once the fence is committed.
2. From version 22 a volume's log names the VM that it last left, and says whether a backup is owed. A rebuild makes jobs from that. For a VM that stopped earlier, `baton status` names it by the snapshot that its job has left.
3. Any change in a VM's disks makes a backup due, and that has the disks which have left: see [the decision](../a-vms-detached-disks.md).

A stopped VM still gets no last backup once one of its volumes is deleted or given to another VM. Before version 22, a rebuild still forgets a stopped VM that has no backup's snapshot.

## What it cost

One more commit for each disk at a detach, and one when the last backup is made. One incremental backup for each unplugging.

## Tests

`a_stopped_vm_whose_fence_is_late_is_backed_up_after_it`, `an_unplugged_disks_last_writes_are_backed_up_at_once`, `a_stopped_vms_whole_last_backup_is_owed_after_a_rebuild_and_only_once`, and `status_names_a_stopped_vm_that_a_rebuild_has_made_no_job_for`.
