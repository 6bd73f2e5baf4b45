# H284: the replicas of a node whose only drive had hung were never rebuilt

## How it showed

A review of 0.2.0 noted that such a drive is waited for without end. On four real nodes with a grace time of 2 s, a volume was still degraded after 50 s (C20).

## Cause

A node's only drive is never written off, and the node went on reporting, so it counted as up.

## Fix

The planner takes a shard for lost once it has committed nothing for the grace time, and at least 10 s, unless it is out of space. Its replicas are then rebuilt as a dead node's are.

The first try passed its unit test and changed nothing on real nodes, since a target had to agree that it could not reach the shard. A shard's own word now does.

## Tests

`a_shard_that_has_committed_nothing_for_the_grace_time_counts_as_lost`, and on real processes `a_replica_on_a_node_whose_only_drive_hangs_is_rebuilt_after_the_grace_time`.

## Cost

A drive that recovers later has cost a rebuild, as a node that returns late has.

## What a tester of the fix found

One, two and all three of a volume's nodes were hung past the grace time under writes, together and in turn. All healed with their data. It found that such a node still counted as room (W355). Neither the simulator nor the planner's model hangs a node in this way.
