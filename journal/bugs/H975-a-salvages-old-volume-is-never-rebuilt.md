# H975: a salvage's old volume is never rebuilt

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

After a salvage, the remnant was discarded and its node removed. The old volume's other two nodes then returned. It stayed on two replicas, though three nodes had room.

## Cause

The old volume is placed nowhere while it is away, so the removal does not move its replica (`control/src/salvage/succession.rs`). Nothing looks for replicas on a removed node afterwards (`control/src/members/roster.rs`).

## Fix

While an old volume is served, each removed node that it is placed on counts as having lost a disk. The planner already moves the replicas of such a node, and the mark goes when the last has moved. That also mends a volume that was left so by an earlier release.

## What it cost

One change of the roster, and one more afterwards.

## Tests

The case [`old_volume_is_never_rebuilt`](../../crates/baton/tests/cases/old_volume_is_never_rebuilt.sh).
