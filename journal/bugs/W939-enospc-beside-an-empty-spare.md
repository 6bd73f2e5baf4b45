# W939: ENOSPC beside an empty spare

## Status

Fixed, but for the first wait. A write needs two replicas with room, and here there is one until the rebuild ends.
A learner could vote for new writes before it has the old ones, but that changes the protocol's rule for a majority. It has not been attempted.

## Who found it

An independent tester.

## How it showed

One of a volume's nodes was away, and another filled. Writes waited for 30 s and then got ENOSPC, though a fourth node was empty. That lasts for the ten minutes of the repair's grace time.

## Cause

The planner waits out that time, even for a volume that can't be written (`plan/src/cluster.rs`).

## Fix

An absent replica is moved at once if its volume is attached, its target misses it too, and another of its nodes is full. Other volumes wait out the grace time.

## What it cost

Such a volume is copied even for a short absence, or within a window. Its writes wait for the rebuild, and still get ENOSPC if that takes over 30 s.
That wait is over the 10 s of the promise.

## Tests

`only_a_volume_that_cannot_be_written_is_rebuilt_within_the_grace_time`, and the case `enospc_beside_an_empty_spare`.

The case [`writes_wait_for_a_slow_spare`](../../crates/baton/tests/cases/writes_wait_for_a_slow_spare.sh) is expected to fail.
