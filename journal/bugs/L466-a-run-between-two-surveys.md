# L466: a short run of a VM gets no backup

## Status

Fixed from version 21. Before that no stopped VM gets a last backup, as [the guide](../../docs/BACKUPS.md) says.

## How it showed

It is what the fix of [L414](L414-a-stopped-vms-last-writes.md) left. A VM under the default schedule is attached, writes and is detached between two surveys, which are up to a minute apart. No backup is due, and nothing is overdue (D5).
Before version 21 no stopped VM gets a last backup.

## Cause

Only a survey makes or wakes a job, and it sees only the attachments that exist at that moment.

## Fix

The transaction that exports a VM's new disks also makes or wakes its job, and tells it the volumes. So a survey finds a job that is awake, however short the run was.

To do that at the detach was rejected. An orchestrator may take a VM's disks one at a time, and the job would then know only of the last.
A survey now reads the job before the attachment, so that an attach between the two fails its commit. It also leaves an owed backup alone while an attach is under way, since that may fail.

An attach reads two more rows, and writes one more if a schedule covers the VM.

## Tests

`a_run_between_two_surveys_is_owed_a_backup` fails without the fix.

## What a tester found

Twelve VMs started, wrote, gained disks and stopped at random beside two workers, while the controller was killed. Two edges showed:

- A VM that stops between a worker's claim and its snapshot fails that backup. Its last one waits for the retry, and `status` says so.
- A disk that is unplugged gets no last backup. If a backup falls between that and the VM's stop, the VM's last backup lacks the disk.
