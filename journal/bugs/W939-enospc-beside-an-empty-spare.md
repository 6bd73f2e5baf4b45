# W939: ENOSPC beside an empty spare

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

One of a volume's nodes was away, and another filled. Writes waited for 30 s and then got ENOSPC, though a fourth node was empty. That lasts for the ten minutes of the repair's grace time.

## Cause

The planner waits out that time, even for a volume that can't be written (`plan/src/cluster.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Rebuild that volume at once, and no others. The first wait would still be over 10 s.

## Test

The case [`enospc_beside_an_empty_spare`](../../crates/baton/tests/cases/enospc_beside_an_empty_spare.sh) is expected to fail.
