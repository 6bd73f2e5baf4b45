# Spreading load

**Status:** current. It replaces the balancer of targets in [placement](placement.md). [Headroom](headroom.md) adds quick transfers, bytes and unequal nodes.

## Problem

Three quarters of requests are writes, and every replica logs each write. Only targets moved for load. So when
busy volumes shared three shards, nothing could relieve them: the followers were as busy as the target. Reports did not
even show it, since they counted only what targets served.

## Options

Settled by reasoning, and then checked in the model and on real processes.

| | For | Against |
| --- | --- | --- |
| Solve for the best placement | The most even result | It needs every volume's load in one place, and a small change of load can change all of the answer |
| Let a shard shed its own volumes | No controller | Only the catalog can move a replica, and many shards would pick the same idle one |
| **One step at a time, each of which must help** | It needs only each shard's eight busiest volumes, and ends by itself | It stops at good enough |

## Decision

[`plan/spread.rs`](../crates/plan/src/spread.rs) is part of the planner. So a move for load has the same limits, the same
choice of racks and the same joint consensus as any other, and the model and the simulator check it for P1 alike.

- **Work** is requests served plus writes logged. It ignores sizes.
- A shard above 1.2 times the mean transfers targets. One that has passed 1.5 times also moves replicas, until it is back at 1.2.
- **A busy target does not move itself.** Its busiest follower is replaced by an idle shard, and it then transfers to that one.
  This also relieves volumes that only read, whose followers have no work to move.
- **A step must leave the receiver no busier than the giver,** by both an average over 1.5 s and one over a quarter of the hold-down.
- A volume does not return within half an hour, and balancing space leaves it alone meanwhile.

In `workloads/hot-spot.toml`, 8 of 800 VMs make half of 8,000 IOPS, and start on 3 of 12 nodes. The figures are in
[the earlier runs](earlier-figures.md#busy-volumes).

## What went wrong

- At first any shard below the mean could receive. In the model, one ended at 1.31 times the mean, where no replica moves. Now a
  receiver that stays below the mean is preferred. Anything up to 1.5 can still be left standing.
- A long average alone would go on shedding for minutes after the load had left. The short one is there for that, and both shards
  of a step rest for 4.5 s.

Still open: a volume's size does not count against moving it, and a node's shards are judged apart though they share drives and a link.
