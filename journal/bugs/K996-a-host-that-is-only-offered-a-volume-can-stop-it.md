# K996: a host that is only offered a volume can stop it

## Status

Open, not yet attempted.

## Who found it

A reviewer, by reading.

## How it showed

A migration's destination claims to have seen a log entry that the target lacks. The target then stops, until its node restarts.

## Cause

That stop guards against a disk that has gone back in time, and must stay. But a host's claim has no proof (`core/src/replication/mod.rs`).

## Proposed fix

Targets authenticate the stamps that they hand out, with a key that only nodes have, and stop for any authentic one. Price that first.

## Test

`a_host_that_is_only_offered_a_volume_cannot_stop_it` is expected to fail.
