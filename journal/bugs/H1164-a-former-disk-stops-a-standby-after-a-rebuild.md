# H1164: a former disk stops a standby after a rebuild

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A VM lent a disk to another for one backup, and its standby's cluster rebuilt its catalog. Once the VM had the disk again, every `standby follow` exited with 4. A promotion left the stale copy under the disk's own name, with no warning. 0.4.0 stops too, by H968.

## Cause

`used_volume` (`baton/src/backups/standby.rs`) drops the former disk from the record, but leaves the volume under its name. `prepare` then finds the name taken.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Rename it to `NAME.former-ID` when it is dropped.

## Test

The case [`former_disk_stops_a_standby`](../../crates/baton/tests/cases/former_disk_stops_a_standby.sh) is expected to fail.
