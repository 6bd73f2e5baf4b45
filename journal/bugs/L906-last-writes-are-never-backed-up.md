# L906: last writes are never backed up

## Status

Fixed, except for a rebuild of the catalog before version 22 is finalised.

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

A stopped VM that has lost a volume is still owed a backup of the rest, which lists the lost one in `left_out`. Each volume that leaves a VM is [owed a backup by itself](../what-a-volume-is-owed.md), and a VM that stopped before version 22 gets its labels at the first survey after it.

## What it cost

One more commit for each disk at a detach, and one when the last backup is made. One incremental backup for each unplugging.

A restore by name of a VM that lost a volume just after its stop asks for an id, where it gave an older backup. That backup begins 5 s late, so that a VM which is deleted volume by volume gets none.

## What is left

Before version 22 a rebuild forgets a stopped VM. The release of its grants has taken its name out of the logs, and no format of version 21 has a place for it that an earlier release would leave alone:

- A label of connections outlives the release, but an earlier release's rebuild would give it to the volume's next attachment.
- A new table in the nodes' deposits is a new format.
- The snapshot of its last backup names its volumes, but not whether another VM has had them since, which is [W600](W600-a-stopped-vm-takes-a-strangers-disk.md). So `baton status` only names such a VM. One that has had no backup has left nothing.

## Tests

`a_stopped_vm_whose_fence_is_late_is_backed_up_after_it`, `an_unplugged_disks_last_writes_are_backed_up_at_once`, `a_stopped_vms_whole_last_backup_is_owed_after_a_rebuild_and_only_once`, and `status_names_a_stopped_vm_that_a_rebuild_has_made_no_job_for`.

Also `a_stopped_vm_that_has_lost_a_volume_gets_a_last_backup_that_says_so`, `a_stopped_vm_that_loses_a_volume_is_owed_a_backup_of_the_rest`, `a_disk_that_left_before_the_stop_is_owed_a_backup_whatever_becomes_of_the_others`,
`a_volumes_log_says_that_it_is_owed_a_backup_from_its_leaving_until_it_has_one` and `a_stopped_vms_volumes_that_have_no_label_are_given_one`.

For what is left, `a_vm_that_stopped_before_version_22_is_owed_its_last_backup_after_a_rebuild` is expected to fail.
