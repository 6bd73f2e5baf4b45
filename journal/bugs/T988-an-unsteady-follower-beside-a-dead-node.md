# T988: an unsteady follower beside a dead node

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

One node of three was dead, and another ran for about 10 ms in every 50. The write p99 was 5 to 13 s, where 0.5 s would do.

## Cause

A path's credit went by its shortest round trip (`core/src/flow/credit.rs`), so a pause passed for a queue. Each write that was held back then waited out another pause. Agents did the same.

## Fix

Credit covers the path's recent pauses too. [The decision](../pauses.md) has the options and their figures.

## What it cost

After a pause, a full path may have a longer queue for about a second.

## Tests

The three stories in `sim/tests/scenarios/unsteady.rs` fail without it. The case [`unsteady_follower`](../../crates/baton/tests/cases/unsteady_follower.py) passes.
