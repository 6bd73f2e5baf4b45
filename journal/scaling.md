# Scaling: what a request costs among many peers

**Status:** current. The figures are in [the earlier runs](earlier-figures.md#on-separate-machines).

## Problem

Throughput at a fixed p99 grew at only 49 to 75% of linear, and a million IOPS on 102 nodes broke P4. Our machines' traffic goes
through a tunnel, which takes one thread of each. Nobody knew how much of the loss was Baton's.

Two machines can differ by a factor of two. So we divided the same 48 nodes and 32 hypervisors into sixteen clusters of 3, four
of 12, and one of 48, and ran all the clusters of one size at once. Beside the load, each machine timed a TCP echo of 4 KiB to a node.

**The growth in latency is the network's.** A write crosses it twice each way, and its median was 2.1 to 2.3 times the echo's at
every size and load. CPU and messages for each request did not grow. Packets did: with more peers, fewer messages share one.

## Options

| For each request, at 2,500, 5,000 and 10,000 IOPS a node | CPU, µs | Packets that nodes send |
| --- | --- | --- |
| 3 nodes, where a shard has 2 peers | 483, 337, 225 | 4.8, 4.0, 2.6 |
| 48 nodes, with volumes on any of a shard's neighbours (8b86f4b): up to 18 peers | 505, 322, 212 | 5.5, 4.8, 3.0 |
| **48 nodes, with volumes in a shard's copysets:** 4 peers | 496, 314, 210 | 5.2, 4.3, 2.5 |

**A connection for each pair of nodes was not built.** It could batch four shards' messages, but each message would then pass between
threads twice, and a stuck thread would silence a whole node. With copysets, what is left to win back is at most 9% of the packets.

## Decision

A new volume goes to its anchor's copyset, unless another neighbour is an eighth less loaded ([`placement.rs`](../crates/plan/src/placement.rs)).
Each shard of a node has its copyset on different nodes. So a node of four shards still shares its volumes with 14 to 16 others, and a node of
one shard with only 4. Replicas that move choose among all the neighbours, as before.

The measured build differed in one detail: shard 0's copyset was at its own rank, which with three racks left it only two peers.

## What went wrong

**P4 broke on 98 nodes, and that is not fixed.** All 201 violations at a million IOPS came from two hypervisors that were starved of CPU, and all 20 at
565,000 from one of those. The worst of the latter:

```
P4 on vm6592-d0: a request stalled for 11.5 s with a majority in reach
    #301: Write of 65536 bytes at 19624624128 (Load) from h19-1 (tenure 2, dial 5), sent at 143.524564 s, Done at 155.051738 s
```

That machine could not carry its load, but overload should wait in the VMs, and not inside Baton. We got the same on 12 nodes, by giving one of six
hypervisors a link of 400 Mbit/s (about two thirds of its load), 200 ms of delay and 4% of loss for 40 s. That is harsher, since TCP then retransmitted a quarter or more.

| On that link | Volumes that broke P4 | Longest |
| --- | --- | --- |
| 48c2bf2 | 80 | 33 s |
| d5a8708: up to 16 requests in flight without credit where round trips are long, and a redial only after 16 round trips | 82 | 35 s |

Both changes are out again. The first also wasted a fifth of the capacity in the simulator's overloads. With or without them, an agent sent over a quarter of its
requests twice, nearly all by way of a follower. Such a detour can't help when the host's own link is what is full, so that is the next thing to try.

**Near saturation, Baton adds to the tail.** On 48 nodes at 10,000 IOPS each, the echo's p99 was 44 ms and a write's 1,084. A follower on a
starved machine stays in the quorum until it is four times slower than the rest, and meanwhile sets its volumes' pace. We tried two changes on 12 nodes
at 13,000 IOPS each, where the write p99 was 3.7 and 10.3 s. Counting the VM's backlog towards a write's patience gave 7.5 s. Adding 300 ms to every
patience gave 0.9 and 3.7 s, but that is longer than heartbeats may wait. Neither was committed.

**In earlier rounds:**

- At 0b2f9fd, a million IOPS broke P4 on 587 volumes. Two survivors would elect a target only after hearing each other for 400 ms without a hiccup,
  and on a full link that may never happen. Now they also go ahead after a second without a target.
- That case fits on one machine: 6 nodes, 5,000 writes of 16 KiB a second, one node capped at 320 Mbit/s and another paused. It led to
  [the rules for overload](overload-rules.md), and then to [the scheduler](scheduler.md).
- At 00be67e, 102 nodes of 8 cores served 995,802 of a million, and broke P4 on 7 volumes. At 700,000 they kept every promise, with a write p99 of 47 ms.
- A repeat at 7e2c773 served about 800,000. In turns on the same 12 nodes the two commits could not be told apart, so we blame that day's machines.
