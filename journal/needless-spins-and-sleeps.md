# Spinning goes by disks, and short gaps are not slept through

## Status

Current. It changes the rules of [spinning](spinning.md) and of [spaced turns](spaced-turns.md), and finds what [the CPU that was lost](the-lost-cpu.md) did not.

## Problem

0.4.0 served fewer IOPS for each busy core than 0.3.0: 5% fewer in `drain.toml`, 2% in `peak.toml`, 6% in `peak-faults.toml`, and 32% in deep reads.

This is a request's CPU in a quarter of the drain, by `perf`. The two releases ran side by side on a busy machine.

| µs | Nodes: 0.3.0 | 0.4.0 | Agents: 0.3.0 | 0.4.0 |
| --- | --- | --- | --- | --- |
| Our own code and libraries | 104 | 111 | 43 | 44 |
| Sending, and waking the receiver | 64 | 61 | 36 | 35 |
| Receiving | 16 | 15 | 15 | 16 |
| Waiting, being woken, and submitting to the drive | 49 | 51 | 35 | 33 |
| io_uring's workers, which only tmpfs needs | 46 | 43 | | |
| Allocating room, and writing zeros there | 6 | 14 | | |
| All | 293 | 304 | 133 | 130 |

No function but `memmove` has over 8 µs. A request takes 11 system calls on nodes and 5 on its agent, and few of them find nothing to do. So we tried the rules, each by itself.

## Options

All ran in memory on 32 virtual cores that did nothing else, as switches in one binary. *Plain* builds have no profile and no link-time optimisation. *Guided* ones are built as a release is, with a fresh profile.
A *quarter* is three nodes of one shard, at the full workload's load for each shard. Five or six such clusters ran side by side. Each figure is one run.

### Where it went

Plain builds. Each cell is IOPS for each busy core, over that of the unchanged build beside it. The unchanged build is 0.4.0 with the fixes up to a19f3874.

| | A quarter of the drain | A quarter of `peak-faults.toml` |
| --- | --- | --- |
| 0.3.0 | 1.02, 1.03 | 1.10, 1.09 |
| No spinning | 1.00, 1.03 | **1.09, 1.10** |
| No sleep in a gap that has under 150 µs left | **1.05, 1.03** | 1.01, 0.99 |
| Gaps for deep queues too | 0.99, 0.99 | 1.00, 1.00 |
| A timer that is due within a gap does not end it | 0.99, 0.99 | 0.98, 1.03 |
| Metrics are published every sixteenth turn | 1.00, 1.00 | |
| Segments are never adopted | | 1.00, 0.98 |
| They are adopted however light the load | 1.02, 1.02 | |
| No zeros in fresh slabs; in the drain, with the row above | 1.04, 1.03 | 1.04, 1.02 |
| Gaps from a share of 0.33, in place of 0.45 | 1.10, 1.10 | |

The last row raises the write p50 from 1.0 to 1.6 ms, and the p99 from 2.4 to 2.8. The two before it give up [a defence against slow fresh space](adopting-under-load.md). None of the three is kept.

### The rule for spinning

A shard spun while four descriptors ended its waits. One agent's eight disks come over one descriptor. A node that has returned, and has no targets yet, hears from little but its peers.

Guided builds, with fio through one agent on three nodes of two shards. Two clusters ran at once, on 16 cores each. Each cell is thousands of IOPS, and busy cores with fio's.

| | Reads, 8 disks at depth 32 | Writes, likewise | Writes, 2 disks at depth 16 | Writes, 1 disk at depth 1 |
| --- | --- | --- | --- | --- |
| 0.3.0 | 120, 4.3; 122, 4.2 | 79, 6.6; 84, 7.1 | 41, 5.2; 45, 5.7 | 2.9, 2.9; 2.8, 3.1 |
| Four descriptors | 141, 5.7; 138, 5.4 | 80, 8.7; 90, 9.1 | 48, 8.5; 51, 8.3 | 4.2, 7.3; 4.0, 7.7 |
| One disk | 144, 4.3 | 84, 6.5 | 46, 6.9 | 3.6, 6.6 |
| Two disks, each heard again within 600 µs | 137, 4.3; 142, 4.8 | 84, 6.2; 81, 6.2 | 40, 5.4; 48, 8.0 | 3.2, 4.0; 3.1, 5.3 |
| That, and a miss costs 8 in place of 16 | 122, 4.1 | 81, 6.3 | 48, 8.1 | 4.3, 6.1 |

| Guided: IOPS for each busy core | 0.3.0 | Four descriptors | Two disks | That, and no short sleeps |
| --- | --- | --- | --- | --- |
| A quarter of `peak-faults.toml` | 3,449, 3,560 | 3,092, 3,276 | 3,454, 3,661 | 3,461, 3,657 |
| A quarter of the drain, with about a fifth of the CPU stolen | 2,331, 2,322, 2,301 | 2,368, 2,427, 2,337 | 2,364, 2,321, 2,329 | 2,387, 2,361, 2,367 |
| All of `peak-faults.toml` in 22 s, in turns, as the steal was falling | 3,446 | 3,186 | 3,519 | 3,597 |

Least sleeps of 80 and 250 µs did as well as 150 in that drain, within 1%.

### The program's layout

LLVM can move a hot function's cold blocks away. That cut the hot section from 1.9 to 1.2 MB, or to 0.9 with a lower cut-off and its ext-TSP order of blocks.
In four runs each of a quarter of the drain, the means were 2,391, 2,408 and 2,398 IOPS for each busy core. That is within the noise, so it is not kept.

## Decision

- A thread counts disks, and not descriptors. A turn is a hit if it has a step of a read or a write of one of its last two disks. If the other came between, the disk must have been heard from within the longest spin.
  Any other disk, or a long wait, is a miss and costs eight hits. Heartbeats, drives and repairs count for nothing.
- A shard sleeps in a gap only if over 150 µs of it are left.

**The final rule was not timed on a quiet machine.** It differs from the last row of the fio table in one point: a disk that follows itself is always a hit. Nor were the whole `drain.toml` and `peak.toml` run.
On an overloaded machine, three plain runs in turns with the rule of four descriptors gave these thousands of IOPS. They are too unsteady to rank, but the middle two may show a cost.

| | Reads, 8 disks at depth 32 | Writes, likewise | Writes, 1 disk at depth 16 | At depth 1 |
| --- | --- | --- | --- | --- |
| Four descriptors, and short sleeps | 40, 45, 37 | 31, 37, 29 | 14.5, 11.7, 12.7 | 2.5, 1.4, 2.0 |
| This decision | 38, 41, 47 | 26, 27, 33 | 10.4, 9.2, 13.8 | 2.3, 2.4, 2.1 |

### What stands in the way

Half of a request's CPU is the kernel sending, receiving and switching threads. Fewer wake-ups cost latency, as the last row of the first table shows.
One packet in five is a bare acknowledgement. We saw no way to spare those that would hold on a real network.

## What went wrong

- We blamed the loss with faults on adoption, and on deep queues that do away with gaps. Neither shows, and to stop spinning won it all back.
- At first a miss still cost 16 hits. But a write brings a follower one hit where it had brought two, so one disk at depth 1 spun only now and then.
- We suspected the timers of gaps, since arming one can leave a virtual machine. They take under 1 µs of a request on nodes.
