# L1274: deleting a disk that was unplugged just before the stop cancelled the last backup

## Status

Fixed.

## Who found it

An independent tester, trying to break the fix of L1162.

## How it showed

While no worker ran, a VM had a disk unplugged, and was detached straight afterwards. That disk was deleted. The job vanished, and the root's last writes were in no backup.

## Cause

A job learnt that a disk had left only at a survey, every 2 to 60 s. So it still had that disk at the stop.

## Fix

The commit in which a disk leaves updates the job: see [the decision](../a-backup-job-follows-its-vm.md).

## What it cost

Three more reads of the catalog in a detach, and one more row in its commit if a schedule covers the VM.

## Tests

`a_disk_that_left_just_before_the_stop_cancels_no_last_backup`, and the case [`unplug_just_before_a_stop`](../../crates/baton/tests/cases/unplug_just_before_a_stop.sh).
