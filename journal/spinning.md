# A thread spins for one busy disk

## Status

Current, but it [counts disks in place of sources](needless-spins-and-sleeps.md). It replaces the rule for spinning in [few, full threads](few-full-threads.md). An agent [does not spin for a busy shard](adopting-under-load.md).

## Problem

A write wakes six threads, and on a virtual machine each wake-up costs 20 to 45 µs. A disk at a fixed depth gets that depth divided by the latency.
Threads spun once they had had no wait of over 200 µs for 3.2 ms. But sleeping threads make longer waits than that for each other, so whether spinning began was luck: a write at depth 1 took 244 µs in one run, and 410 in others.
One hiccup, or one round of heartbeats from seven peers, ended it again.

## Options

Three nodes of four shards and one agent, in memory, on 32 quiet cores. Each is fio on one disk for 2 s, in requests of 4 KiB. The new rule ran twice, and the others once.

| | 0.3.0 | A score, up to 600 µs | Up to 1,000 µs |
| --- | --- | --- | --- |
| Writes at depth 1: a second; p50 in µs | 3,414; 244 | 4,482, 4,761; 203, 191 | 4,629; 195 |
| Cores in the nodes, and in the agent | 1.1, 0.2 | 2.8, 0.8 | 2.8, 0.8 |
| Reads at depth 1 | 5,310; 146 | 7,545, 7,197; 118, 121 | 7,461; 120 |
| Writes a second at depth 16 | 18,451 | 33,784, 35,998 | 36,860 |
| Reads | 43,865 | 55,729, 54,915 | 59,677 |
| Writes at depth 128 | 65,951 | 69,179, 73,781 | 73,362 |
| Cores in the nodes when idle | 0.11 | 0.09, 0.08 | 0.09 |

Shards that always spin were tried in the drain. The write p50 fell from 680 to 545 µs, the p99 stayed at 1.5 ms, and the IOPS for each core fell by 44%.

## Decision

A thread keeps a score. A short wait that one of its last four sources ends adds 1, and any other takes 16. It spins from 32, for up to 600 µs.
So it spins while about 94% of its waits fit, and a hiccup or two don't end that.

An agent with nothing in flight counts only 200 µs as short. A guest that was waiting for the answer asks again within that. One that sends 2,000 requests a second at its own pace mostly does not, and would otherwise cost a core.

## What went wrong

- Raising the old limit to 600 µs gives the same latency. We did not keep that, since by reasoning the agent of any busy VM would then spin.
- **Half of 0.3.0's latency is met only against its runs that did not spin.** What is left is the work itself: about 20 µs in each of six turns, and a hand-over to io_uring's worker.
