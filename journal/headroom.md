# Targets follow headroom

## Status

Current. **The goal, a p99 within twice the one by hand, was met with a lost rack, in two runs of three on unequal links, and in neither run with an empty node.** It needs version 21. It adds to [spreading load](spreading-load.md), which stays slow and now counts bytes.

## Problem

[On a hundred nodes](a-million.md), two served under 900 IOPS while others served 14,000. Balancing waited for ten calm minutes, counted only requests, and took all nodes for equally fast.
A node kept its targets until it was four times slower than its peers, though its volumes fell behind long before.

On rented machines the processors differ by a factor of two, up to half of the cores are stolen, and all traffic passes through one thread. On twelve of them, a write took 8 ms from arrival to commit
on good nodes, and 20 to 37 on bad ones. The shards of both were busy for 50 to 70% of the time.

## Options

### What to judge a shard by

| Signal | Verdict |
| --- | --- |
| Work, against the mean | It gives a slow node as much as a quick one. Kept only to measure out steps, and for the slow balancing. |
| The share of the time that its turns take | Turns grow with the load, so it saturates early: 97% at 60,000 IOPS on six nodes, and 98% at 84,000. It is blind to links. It only doubles a taker's delay, from 90% on. |
| A capacity for each node, from its config | Nobody knows it, and stolen cores change it within a minute. Not built. |
| The heartbeats' round trip, with the CPU's lateness and the drives | Built first. Flow control keeps a link's queue near 20 ms, however much is asked. A node that was offered a third too much showed 22 ms against 6 to 9, and gave up 0 to 12 of its 30 targets in four runs on a busy machine. |
| How long its targets hold a request | It shows overload in full: 35 to 170 ms against 5. But a shard with no targets has none. |
| **The longer of the last two** | Chosen. |

### Who decides

Shards could hand over by themselves, from their peers' heartbeats. But many would pick the same idle follower, and none knows which nodes are drained. So the controller does, from the reports. It reads no catalog row for that.

The replicas remember who has been the target, and not the controller. That covers failovers and drains, and outlasts a change of leader. A replica that was asked to hand over also loses ties in elections for half an hour.

### Damping

[The model](../crates/plan/src/headroom/model.rs) has 30 nodes as queues, and noise in each second's delay.

| Rule | Without it |
| --- | --- |
| Begin at a gap of 1.75, and go on to 1.35 | With one line at 1.5, 53 of 1,800 targets moved in 200 s of steady load. |
| Six of the last eight reports, on both sides | By reasoning: the best of six would hide a node that is three times slower when the noise is twofold. Fewer than six would follow [a shortage that goes round](bugs/T47-a-shortage-that-goes-round.md). |
| A giver below the cluster's median needs twice the gap | With twofold noise, 140 of 1,200 targets left good nodes in two minutes. With it, 16 and 53. |
| A step grows with the gap, from nothing | 16 and 53 became 16 and 33. |
| A shard that has just taken needs only two reports, if they are far worse | See below. |

The planted bug `undamped-balancing` has none of these, and no memory. Eleven of the model's stories check that they fail with it.

## Decision

[`plan/headroom.rs`](../crates/plan/src/headroom.rs) has the rules. A shard that has lacked headroom gets no more work for evenness than it has since carried with ease, so the slow balancing does not undo the quick one.
A shard that stays short for minutes in a calm cluster gives up busy replicas. That is tested only in the planner's model.

## Measured

[`workloads/headroom`](../workloads/headroom) ran on a quiet machine of 32 cores, in memory, up to five clusters at a time. "By hand" is a throwaway planner that is told each node's capacity, and places the targets before the timed part.
The most that it allows is the highest load at which 99.5% was served, with a p99 under 250 ms. The comparisons are at 85% of that. "Settled" is the median second's write p99 in the last 20 s.

The first version, with one run of each:

| | Offered | Settled p99 by hand; balanced, ms | Targets moved; in the last 20 s |
| --- | --- | --- | --- |
| `links` | 10,188 | 20; 16 | 16; 0 |
| The same with no balancing | | 1,469, with 26 volumes degraded | |
| The same, undamped | | 9,859, with 152 degraded | 4,129; 2,113 |
| `cpus` | 71,438 | 8.2; 7.6 | 61; 0 |
| `sick-at-creation` | 13,190 | 41; **8,133** | 103; 80 |
| `peak`, the main job | 59,833 | | 0 |

In `cpus` the slow node was found sick within 3 s, so balancing had no part in that. It could not keep up even as a follower: 13 volumes stayed degraded, and 14 by hand.

The present version, with three runs of each. Each ran beside its run by hand. The machine's cores waited for their host seven times as long as before.

| | Offered | Settled p99 by hand, ms | Balanced | With no balancing, one run | Whole run's p99, balanced | Targets moved; went back |
| --- | --- | --- | --- | --- | --- | --- |
| `links` | 10,188 | 35, 18, 32 | 38, **346**, 36 | 1,479 | 148, **635**, 85 | 24, 18, 17; none |
| `rack-lost` | 12,234 | 29, 30, 31 | **45**, 31, 33 | 6,349 | **2,228**, 1,014, 170 | 137, 111, 112, of which about 72 left the rack; none |
| `sick-at-creation` | 13,190 | 75, 42, 66 | Void, **1,200**, 1,176 | 8,043 | Void, **2,724**, 2,065 | 223, 83; 5 and 1 |
| `shifting` | 10,100 | 37, 30, 32 | **38**, 33, 33 | 384 | **42**, 33, 32 | None |

- All served at least 99.9%, with no violation. The longest wait was 7.1 s. Undamped, 2,141 and 3,892 targets went back, in `links` and `shifting`.
- **The bad run of `links` still had 22 degraded volumes in its last 20 s, and the two of `sick-at-creation` had 110 and 55.** Those three were not traced. The first version's trouble, below, may still be the cause.
  The count of returns includes failovers.
- In the void run no node was found sick while the volumes were created.
- **`shifting` showed nothing,** since no target moved. Placement differs from run to run, which is the likely reason for the worse run with no balancing. Only the model shows targets following a load that shifts.
- The limits by hand rest on one short run at each load, and are lower bounds.

## What went wrong

- **A taker was pushed over its limit, and the trouble went round.** In the first run of `sick-at-creation`, the empty node was still held down after its sickness. So its overloaded neighbour gave to the third node of their copyset,
  whose link showed no queue until it was full. That one was found sick, and all of its targets went to the empty node. A new target then had to stay for 20 s, so the p99 stood at 8 s. A new target now stays for 3 s, and a taker can pass targets on after two reports.
- **The first model collapsed for good,** since its followers were charged for writes that no target had served. It was the model that was wrong.
- A busy shared machine showed nothing: every node's delay was 20 to 70 ms. No target moved there, which is right.

## What stands in the way

- **A sick node's targets all leave at once.** A full link is found sick in about five seconds, which is sooner than balancing begins. In the one run that was traced, they all went to one follower, and overloaded it.
- **Six seconds of evidence.** An overloaded node's volumes fall seconds behind meanwhile. Less would follow passing shortages.
- **Copysets.** A target can go only to its two followers, and most of a shard's volumes share those. So three nodes have about their own capacity to share, whatever the others have to spare.
- **No way back.** A volume has two moves in half an hour. Where trouble shifts faster, the busiest volumes use theirs up first.
- **A failover may still bring a target back,** if the node that it left has the longer log.
- A delay that is no matter of load, such as distance, also moves a busy node's targets, once.
