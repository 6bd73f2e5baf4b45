# H1275: two VMs that swapped disks stopped both of their standbys

## Status

Fixed.

## Who found it

An independent tester, trying to break the fix of H1149.

## How it showed

Two VMs swapped their data disks between two rounds of the follower. Each standby said to back the other VM up, and neither ever applied another backup.

## Cause

A standby gave up a disk's name only once it had applied a backup without that disk, and that update waited for the other's name.

## Fix

If unfinished updates wait for each other in a cycle, a standby whose next backup lacks the disk gives it up early. Its whole copy is kept as `NAME.former-ID`.

## What it cost

One round fails first. A standby that is promoted before its next update has that disk under the other name, and the promotion says so.

## Tests

`two_vms_that_swap_disks_stop_neither_standby`, and the case [`swapped_disks_stop_two_standbys`](../../crates/baton/tests/cases/swapped_disks_stop_two_standbys.sh).
