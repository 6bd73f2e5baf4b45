# H1164: a former disk stops a standby after a rebuild

## Status

Fixed, but for a rename that fails: see [H1662](H1662-a-killed-follower-wedges-a-standby.md).

## Who found it

An independent tester.

## How it showed

A VM lent a disk to another for one backup, and its standby's cluster rebuilt its catalog. Once the VM had the disk again, every `standby follow` exited with 4. A promotion left the stale copy under the disk's own name, with no warning. 0.4.0 stops too, by H968.

## Cause

`used_volume` (`baton/src/backups/standby.rs`) drops the former disk from the record, but leaves the volume under its name. `prepare` then finds the name taken.

## Fix

The volume is renamed to `NAME.former-ID` before it is dropped, unless it is attached or a VM is known to have had it.

## What it cost

That copy stays until an operator deletes it.

## Tests

`a_former_disk_that_returns_after_a_rebuild_does_not_stop_a_standby`, and the case [`former_disk_stops_a_standby`](../../crates/baton/tests/cases/former_disk_stops_a_standby.sh).
