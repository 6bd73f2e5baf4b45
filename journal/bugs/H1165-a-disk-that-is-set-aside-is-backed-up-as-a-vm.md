# H1165: a disk that is set aside is backed up as a VM

## Status

Fixed. Such backups that have been made stay until they are deleted.

## Who found it

An independent tester.

## How it showed

Two nodes paused for 6 s as a VM's disk was disconnected. The default schedule backed up the attachment `leaving-…` as if it were a VM. A later `standby follow --all` gave the disk to that one, so the real VM got no standby. 0.4.0 has it too.

## Cause

`wanted` (`control/src/backups/schedules.rs`) does not exempt the names of attachments that were set aside, as `rebuilt_jobs` does.

## Fix

The default schedule passes over the attachments of disks that are set aside (`stopped::is_vm`).

## What it cost

Nothing.

## Tests

The unit test `a_disk_that_is_set_aside_is_no_vm`, and the case [`set_aside_disk_is_backed_up_as_a_vm`](../../crates/baton/tests/cases/set_aside_disk_is_backed_up_as_a_vm.sh).
