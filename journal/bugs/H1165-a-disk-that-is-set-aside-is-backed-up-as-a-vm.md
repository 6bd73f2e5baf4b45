# H1165: a disk that is set aside is backed up as a VM

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

Two nodes paused for 6 s as a VM's disk was disconnected. The default schedule backed up the attachment `leaving-…` as if it were a VM. A later `standby follow --all` gave the disk to that one, so the real VM got no standby. 0.4.0 has it too.

## Cause

`wanted` (`control/src/backups/schedules.rs`) does not exempt the names of attachments that were set aside, as `rebuilt_jobs` does.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Exempt them there too.

## Test

The case [`set_aside_disk_is_backed_up_as_a_vm`](../../crates/baton/tests/cases/set_aside_disk_is_backed_up_as_a_vm.sh) is expected to fail.
