# W355: a node whose drive hung still counted as room

**Fixed.**

## How it showed

A tester of [H284](H284-a-dead-only-drive-is-never-rebuilt.md)'s fix hung a node's only drive. `capacity` gave it `FREE` room, and called the loss of its rack's other node repairable. It also got 17 of 20 new volumes, each of which began degraded.

## Cause

Only the planner of moves knew of hung shards. The report and the placing of new volumes asked whether a shard reports.

## Fix

Both pass over a shard that has committed nothing for 10 s.

## Tests

The end of `a_replica_on_a_node_whose_only_drive_hangs_is_rebuilt_after_the_grace_time`, which fails without the fix. The tester's case and its control pass.

## Cost

None.

## What a tester of the fix found

With one of three nodes hung, volumes and snapshots can still be made, and its room returns afterwards.
