# W600: a stopped VM's last backup holds another VM's volume

## Status

Fixed. It came with the fix of [L414](L414-a-stopped-vms-last-writes.md), and no release has it.

## How it showed

A tester unplugged a VM's disk and deleted it. Another VM got a new volume of that name, wrote to it and stopped. Then the first VM stopped.
Its last backup held the other's data, and a restore handed that out with exit 0 (D1).

## Cause

A VM may give up its disks one at a time as it stops. So its last backup also took each free volume that the backup before had, by name.
By reading, the job's own volumes had the same flaw: another VM could take one and give it back between two surveys.

## Fix

A volume's row names the VM that it last left, as `last_vm`. The backup takes only volumes that name this VM, and a job ends once one of its own names another.

The volume's history has the same fact, but only in the words of an event, and behind any number of exports.

## Tests

`a_stopped_vms_last_backup_has_no_disk_that_another_vm_has_had_since`, and the end of `a_run_between_two_surveys_is_owed_a_backup`.

## What a tester found

The tester's case passes on real processes.
