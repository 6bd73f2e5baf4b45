# What a request costs: wake-ups, and the attempts to have fewer

**Status:** current. **The aim of twice the IOPS for each core is missed.**

## Problem

In the drain, a request costs 350 to 450 µs of CPU, a third of it on the host. This is 571e0bb in memory, at 20,000 requests a second:

| Share of the CPU, % | Nodes | Hosts |
| --- | --- | --- |
| Waking the receiver of a message | 14 | 12 |
| The rest of sending | 18 | 17 |
| Waiting and being woken | 6 | 14 |
| Receiving | 7 | 10 |
| The drives | 14 | |
| Our own code and libraries | 38 | 43 |
| of which copying; encryption | 4; 4 | 4; 2 |

No read ends in `EAGAIN`, and timers take 1%. No function of ours has 3%. The same code takes a fifth as much for each request under deep queues, where one turn serves many.
So the cost is in turns. A write takes about ten, each on a thread that has just been woken.

## Options

All figures are from a virtual machine that was also busy with builds, and that lost a tenth of its CPU time to other guests. The first table has one run each of a short drain in memory, on a trial build.

| | Nodes' CPU, s | Hosts' | IOPS for each busy core | Write p50 / p99, ms |
| --- | --- | --- | --- | --- |
| As it was | 56.0 | 31.1 | 2,252 | 1.0 / 12.6 |
| A shard's turns are at least 300 µs apart, so that senders seldom wake it | 52.0 | 30.7 | 2,364 | 2.0 / 12.2 |
| The shard does its reads and writes itself, without io_uring's threads | 52.2 | 32.7 | 2,302 | 0.7 / 10.8 |
| CUBIC, in place of that machine's BBR | 54.4 | 33.1 | 2,238 | 0.8 / 10.7 |
| Huge pages for the program's code, and for agents' memory | 61.6 | 35.6 | 2,020 | 1.1 / 19.4 |

[One io_uring](one-ring.md) saved nothing either.

Under deep queues, on disk, the profile showed two things that were worth doing:

- Each write went twice over its extent's deltas, to count them. That was 5% of the nodes' CPU.
- Starting a read on the drive was 30%, even where the log's cache held the block.

### Spinning

[Spinning before every sleep](the-tail.md#cores) once cost two thirds more CPU. A thread can instead spin, for up to 200 µs, only once 3.2 ms have passed with no longer wait.
One volume, on disk, in turns, for 2 s each:

| | Always sleeps | Spins while waits are short |
| --- | --- | --- |
| 4 KiB read at depth 1: p50, µs | 395, 354, 305 | 326, 208, 257 |
| CPU for each, µs | 347, 434, 313 | 370, 400, 362 |
| 4 KiB write at depth 1: p50, µs | 1,028, 889, 922 | 987, 815, 954 |
| 4 KiB writes at depth 32, IOPS | 10,845, 9,167, 8,916 | 17,239, 9,232, 10,484 |
| 4 KiB reads at depth 32, IOPS | 25,054, 11,390, 21,101 | 24,090, 24,794, 24,208 |

That machine interrupted the spinning often. On a quiet one, expect a larger gain, and up to three whole cores for one volume at depth 1.
We have not measured the drain with and without it. By the rule it should seldom spin there, and more as the load rises.

## Decision

- Shards and agents spin while their waits are short ([`net/poller.rs`](../crates/net/src/poller.rs)). `spin_us = 0` turns that off.
- A write counts only the deltas that it changes.
- A VM's read takes a block from the log's cache if it is there. **This helps only a store small enough for its log to be cached,** and only for blocks written lately. The scrub and repair still read the drive.
- Turns are not spaced out. That doubled the median write for 5% of the CPU, and latency comes first.
- Reads and writes stay on the ring. Only tmpfs hands them to threads: on ext4 those threads have 0.2% of the profile. A special case would flatter the runs in memory, and help no drive.
- Congestion control stays the operator's choice.

## What went wrong

The kernel has three fifths of the time, so even with no code of our own we would gain 1.7 times. Twice needs fewer hops for each request, and we found no way to drop one that keeps the promises and the latency.
