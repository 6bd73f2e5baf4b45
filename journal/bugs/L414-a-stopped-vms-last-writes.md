# L414: a stopped VM's last writes were never backed up

## Status

Fixed from version 21, with [L466](L466-a-run-between-two-surveys.md) and [W600](W600-a-stopped-vm-takes-a-strangers-disk.md).

## How it showed

It was found by reading. A VM under the default schedule wrote, and was detached. Up to a period of its writes were in no backup for as long as it stayed so, and nothing was overdue (D5).

## Cause

The job began to rest at the detach.

## Fix

From version 21 the job is owed one backup that began after the detach. That is due at once, and overdue like any other. The job rests once it is made, or once a volume is deleted or attached elsewhere, since part of a VM must not become its newest backup.

To attach the volumes for their snapshot would have kept the VM from starting if the worker died. So a snapshot can be of detached volumes, one by one, and the worker discards it if any volume's revision has changed meanwhile.

## Tests

`a_stopped_vms_last_writes_are_backed_up_unless_it_is_deleted`, and `a_stopped_vm_is_owed_a_backup_that_began_after_its_stop`.

## Cost

One incremental backup for each stop. A VM with a schedule of its own is still not backed up while detached, but is reported as failing and overdue.

## What a tester found

A stopped VM's last backup could hold another VM's volume: see [W600](W600-a-stopped-vm-takes-a-strangers-disk.md).
