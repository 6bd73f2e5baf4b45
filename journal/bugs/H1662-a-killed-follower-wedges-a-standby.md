# H1662: a follower that is killed as it takes a moved disk wedges the standby

## Status

Open. It is what the fix of [H1149](H1149-a-moved-disk-stops-a-standby.md) leaves: 0.4.0 stops at any moved disk.

## Who found it

An independent tester, trying to break that fix.

## How it showed

A follower was killed as it renamed another standby's copy of a moved disk. Each later `follow` failed, and said that the cluster had such a volume of its own, until an operator deleted that. By reading, any failure of the rename does the same.

## Cause

`free_name` (`baton/src/backups/standby.rs`) drops the volume from the other's record before it renames it, and ignores the rename's errors. The volume is then in no record, so nothing tries again.

## Fix

None was built. It should rename first, in steps that can be repeated.

## Tests

The case [`killed_follower_wedges_a_standby`](../../crates/baton/tests/cases/killed_follower_wedges_a_standby.sh) is expected to fail.
