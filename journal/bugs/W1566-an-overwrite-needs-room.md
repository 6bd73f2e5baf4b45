# W1566: an overwrite gets ENOSPC

## Status

Open. [A review](../attacks-on-limits.md#eighteen-more-arguments) has named a costly cure, which has not been built.

## Who found it

An independent reader of the promises, among what the guides admitted.

## How it showed

It is what [W397](W397-a-burst-exhausts-the-followers.md) leaves.

## Cause

A write must be flushed on two nodes. One with only its logs' reserve, or one that never had the block, has nowhere to keep it.

## Fix

None was built. Success on one copy breaks P1. The reserve is what lets trims commit, and only they can make room. Holding the write would hold it for good.

## Tests

`a_full_follower_that_is_behind_takes_overwrites_of_blocks_that_it_has_missed` is expected to fail.
