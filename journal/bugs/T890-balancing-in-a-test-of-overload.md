# T890: balancing moved targets in an overload of all nodes

## Status

Fixed, from version 22.

## Who found it

CI.

## How it showed

`overload_is_pushed_back_and_changes_no_target` failed once, on a machine at a load of about 60. Three of n3's 16 targets were handed over, once each, presumably for balance: the logs were not kept.

## Cause

The test offers 2 s of load, which three nodes need up to 40 s to work off. [Balancing](../headroom.md) acts once a node's delay has been 1.75 times a follower's for six seconds.
In two other runs one shard's delay was up to twice another's. In the last second of one, a node still had its backlog while the other two were idle. Either could last for six seconds in a slower run.

A delay alone can't tell a node with headroom from one that has none, and whose VMs merely send it less at a time. So trouble that all shared could move targets, which the guide denies.

## Fix

A shard reports whether it is behind: three quarters of its requests came from VMs that had had a queue for a second. As a taker it then counts as four times as slow as it was at its worst. That lasts for three times as long as it was behind, up to a minute.

At first the test was loosened instead, to allow 16 handovers. It has its old form again.

An absolute limit on a taker's delay would need no new field. But good nodes may have as long a delay at 600,000 IOPS, and on slow drives all do.

## What it cost

A comparison for each request. After an overload of its own, a shard relieves another only if that is seven times as slow as it was, for up to a minute. That was not measured on the main job.

## Tests

`an_overload_of_all_moves_nothing_though_some_work_it_off_sooner`, in the planner's model, and `overload_is_pushed_back_and_changes_no_target`. The first failure of that one was never reproduced.
