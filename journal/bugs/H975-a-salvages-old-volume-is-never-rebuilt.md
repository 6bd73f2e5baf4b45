# H975: a salvage's old volume is never rebuilt

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

After a salvage, the remnant was discarded and its node removed. The old volume's other two nodes then returned. It stayed on two replicas, though three nodes had room.

## Cause

The old volume is placed nowhere while it is away, so the removal does not move its replica (`control/src/salvage/succession.rs`). Nothing looks for replicas on a removed node afterwards (`control/src/members/roster.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Repair an old volume that has returned as any other.

## Test

The case [`old_volume_is_never_rebuilt`](../../crates/baton/tests/cases/old_volume_is_never_rebuilt.sh) is expected to fail.
