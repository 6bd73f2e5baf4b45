# T985: a target starves behind its node's followers

## Status

Fixed, but for [a short log on late drives](T1504-a-short-log-on-late-drives.md).

## Who found it

An independent tester.

## How it showed

On three equal drives that were the limit of the load, some volumes' writes waited for far over 10 s. The whole queue needed about 3 s.

## Cause

When a store was short of log, its followers' appends got all the room that was freed.

## Fix

Targets get a third of that room, and nobody takes any while others wait for it. See [sharing a shard](../sharing-a-shard.md).

## What it cost

Followers on such a store acknowledge later. The longest wait is still over twice what the whole queue needs.

## Tests

The scenario `targets_and_followers_share_a_log_that_is_short`, and the case [`target_starves_behind_followers`](../../crates/baton/tests/cases/target_starves_behind_followers.py).
