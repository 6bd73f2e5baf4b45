# T985: a target starves behind its node's followers

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

On three equal drives that were the limit of the load, some volumes' writes waited for far over 10 s. The whole queue needed about 3 s.

## Cause

When a store is short of log, its followers' appends get all the room that is freed (`core/src/shard/chores.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Share that room fairly between followers and targets. A fair queue could give each host a budget too ([K66](K66-a-host-floods-a-shard.md)).

## Test

The case [`target_starves_behind_followers`](../../crates/baton/tests/cases/target_starves_behind_followers.py) is expected to fail.
