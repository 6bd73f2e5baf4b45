# Placement: neighbours by rank, and counts before bytes

**Status:** current, but for what it says of load, which [spreading load](spreading-load.md) replaces.

## Problem

Liveness costs a connection and heartbeats for each pair of shards that share a volume, so
random placement makes each shard's cost grow with the cluster. Yet a failed node's load must
spread, controllers keep no state, and nodes come and go.

## Options

Only the last was built. The others were ruled out on paper.

- *Cells of about twelve nodes, kept in the catalog.* They need managing as nodes join and leave.
- *The next nodes on a hash ring.* With three racks the ring has runs of one rack, and a run of
  eight would put 8/3 of a share on each of its six followers.
- *Neighbours by rank.* A node's neighbours are six nodes at and after its own rank (the order of
  joining) in the next two or three racks. A shard pairs only with shards in its own lane, so more
  cores add no peers. It needs no state, and a new node changes only where a rack wraps around.

## Decision

A volume goes on the least loaded shard (of 64 drawn, in a large cluster) and two of its neighbours,
nearly always [the same two](scaling.md). Whichever of the three has fewest targets is the first target. In `placement/tests.rs` a shard has
between 4 and 18 peers at 100 nodes and at 1,000, in 3, 10 or 25 racks, and replicas and targets are
within 20% from the least to the most. Measured on 12 real nodes with 40,000 volumes: 9,993 to 10,009
replicas and 3,331 to 3,337 targets a node with one controller; 9,880 to 10,095 and 3,265 to 3,449
with three, which each count only their own placements between reports.

**Load is a count, weighted.** A new thin volume uses nothing, so going by bytes alone would send
every new volume to the emptiest shard until they all began to fill. The cost is the number of
replicas, weighted by fullness in eighths and by requests in steps of 20,000 a second.

**Repair keeps to three racks.** If a whole rack of three is gone, nothing is rebuilt, and status
says so: a third copy beside the second would make that one rack's loss fatal to the majority.
Removing the dead rack's nodes tells the controller that there really are two. Volumes placed with
too few racks are spread out when a third appears.

**Balancing can't flap.** (What this says of load is replaced by [spreading load](spreading-load.md).) No move may leave its receiver worse off than its giver, so the reverse
move is never worth making. Besides that: ten minutes of hold-down after start-up, a shard coming or
going, or any failover; one target per hot shard each 30 s; and half an hour before the same volume
moves again. The thresholds (1.5 times the mean, a tenth of capacity) are judgement, not measurement.

**Pace.** At most 8 replicas are on their way to one shard. Measured with empty volumes, where only
this pace counts: a removal moved 58 replicas a second to three heirs, and a drain moved 3,386
targets in 6.8 s, its check of 9,954 volumes included.

## What went wrong

Replicas moved only for space, so three busy shards could not be relieved by moving targets among them.
