# T23: a clone's target that was cut from its source served only a few reads a second

## How it showed

A tester of [T20's fix](T20-a-clones-target-cut-from-its-source.md) had 64 reads in flight, and the last waited 26 s.

## Cause

A follower that awaited two loans forgot any other extent that it was asked for, and the target asks in bursts.

## Fix

It queues them, and begins the next as a loan ends.

## Tests

`the_followers_of_a_target_that_cannot_reach_its_source_keep_up_with_many_reads`.

## Cost

None. Those reads still cost a whole extent each, two at a time on each follower's shard.

## Review

A tester reran the case at a depth of 64, which passes, and read the change.
