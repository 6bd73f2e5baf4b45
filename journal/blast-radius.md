# Blast radius: a VM's disks go together

**Status:** current.

## Problem

A VM stops if any of its disks loses two nodes. Nobody had counted how many VMs that is, or how many nodes share in a rebuild.

## Options

`cargo run --release -p baton-plan --example blast_radius` lays out 15,000 VMs and 40,000 disks with the real placer, on 100 nodes of 16 shards in 10 racks.
It then counts every pair and triple of nodes in different racks. The loads are one draw, in which 1% of the VMs make half of the writes, before any [spreading](spreading-load.md).

| | Each disk by itself | **A VM's disks on the same shards** |
| --- | --- | --- |
| Two nodes: VMs stopped, on average and at most | 26.6, 109 | 10.0, 46 |
| Three nodes: VMs stopped | 79.2, 290 | 29.8, 116 |
| Three nodes: VMs that lose every copy of a disk | 0.33, 57 | 0.13, 25 |
| Pairs that stop any VM; triples that lose any disk | 57%; 2.0% | 57%; 2.1% |
| Nodes that hold a dead node's other copies; nodes that take new ones | 51; 55 | 51; 60 |
| The busiest node's writes, over the mean | 1.37 | 1.66 |
| The busiest shard's | 3.9 | 5.6 |

| Other fleets, each disk by itself and then together | Two nodes stop, on average | Triples that lose a disk | Sources; takers | The busiest node |
| --- | --- | --- | --- | --- |
| Nodes of 4 shards | 26.6, 10.0 | 0.7% | 25; 40 | 1.38, 1.44 |
| 99 nodes in 3 racks | 36.3, 13.6 | 8.3% | 55; 32 | 1.31, 1.55 |
| 1,000 nodes in 25 racks | 2.5, 0.9 | 0.02% | 98; 140 | 1.41, 1.91 |

If two nodes are gone for good, the VMs that they stop need a salvage, and may lose their last writes.

## Decision

Together is better. It touches 2.7 times fewer VMs, which is the number of disks that a VM has, and a rebuild is shared as widely.
The price is load. But the busiest shard then logs about 8,000 writes a second at the fleet's peak, far below what a core carries, and spreading acts from 1.5 times the mean.

A volume is created before Baton hears of its VM, so whoever knows the VM names a sibling: `beside`.

| Who | How |
| --- | --- |
| A restore or a standby | Each disk is created beside the first. Its disks then share one core of each node while they are written, which was not timed. |
| Cinder | It learns of the VM only as it attaches. The driver then asks for a [move](../crates/control/src/volumes/gathering.rs), which is refused from 64 MiB of data up, or after a snapshot. To delete an empty volume and create it again was ruled out: a crash between the two loses it. |
| Anyone else | `volume create --beside`, or `volume move --beside`. |

A move at every attachment was not built. Each VM would change targets in its first seconds, and callers are promised that targets don't move without cause.

## What is left

- The benchmark's disks stay spread, since 0.1.0 must run the same workloads. So no tail has been measured with disks together.
- That move replaces up to three replicas in one step. If all three new nodes die as it begins, a clone that is made meanwhile waits until they are back or replaced.
- Through Cinder, a further disk that already has data stays where it is.
- The catalog does not remember it. Each move or rebuild places its replica alone, so a VM's disks drift apart as nodes are replaced.
- More shards mean more copysets: sixteen triple the chance that three nodes lose something, against four. They also double the nodes that share a rebuild.
