# W1107: ENOSPC beside a rebuild

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

One small node was full, and the two others were 40% full. One of those was killed, and started empty. Writes waited while it was down, but got ENOSPC from its return until it was rebuilt, 1 to 2 s later. Losing one of its two drives did the same.

## Cause

`may_yet_have_room` (`core/src/replication/target/followers/standing.rs`) counts only voters. The new replica has room and no vote.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Count a learner that is in reach and has room as one that may yet make a majority.

## Test

The case [`enospc_beside_a_rebuild`](../../crates/baton/tests/cases/enospc_beside_a_rebuild.py) is expected to fail.
