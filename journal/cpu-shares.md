# Sharing a shard's CPU

## Status

Current. It adds to [the scheduler](scheduler.md) and to [health](health.md).

## Problem

In `noisy.toml`, eight greedy VMs raised the others' write p99 to between 23 and 156 ms. Credit counts bytes, and 128 small writes are few bytes.
They made every turn long, at their target and at both followers. Under overload a light user's large writes starved too, and a shard that was only busy lost its targets.

## Options

Two were only reasoned about. An order within the shard comes too late, since the requests are ahead in the sockets and at followers.
A rate for each volume leaves the CPU idle when it is too low, and lets the whole queue in after a hiccup. A window clocks itself, so that was built.

`noisy.toml` in memory on 32 cores, in turns, with every run:

| | The databases' write p99, ms | The web servers' | The logs' | Thousands of IOPS in all |
| --- | --- | --- | --- | --- |
| d2047c4 | 60, 23, 24 | 68, 23, 52 | 143, 41, 51 | 107, 124, 132 |
| This build without shares | 26, 14, 16 | 33, 14, 16 | 43, 18, 21 | 134, 140, 141 |
| **A share of 8 or more, from 75% busy** | 3.5, 5.0, 4.4 | 3.6, 4.8, 4.4 | 4.2, 5.6, 5.1 | 100, 129, 124 |
| 16, from 85% | 4.7 | 4.9 | 5.6 | 124 |
| 4, from 60%, with a third of the wait | 3.0, 2.8 | 2.9, 2.6 | 3.8, 3.4 | 96, 89 |

Twelve seconds of `peak.toml` had a p99 of 6.7, 4.1 and 3.7 ms with shares, and 4.7 and 4.8 without. All of these runs were before shards shared threads.
In the simulator the neighbours' p99 fell from 61 to 9 ms, against 4 in the calm, and the greedy lost 5%.
The floor is the calm drain's 1.7 ms. A write meets about five turns, and each still holds eight requests of each greedy volume there.

## Decision

- [Each shard sets a share](../crates/core/src/flow/share.rs): what a volume may keep in flight, where a request costs as much as 16 KiB. It falls only while the CPU is busy,
  heavy volumes are most of the load, and the wait for a turn is longer than the time between two light requests. So a hot volume that is alone has none.
- Heartbeats carry it to targets, and replies to hosts, from version 19. A host applies it only to a disk that has wanted more for 125 ms, and [lets one that is behind catch up](the-wide-peak.md).
- While small requests fill the CPU, large writes are due at once too, and all share a path by cost, light users first.
- [A shard that uses a whole core](../crates/core/src/health/cpu.rs) leaves its own turns out of its health.

| `neighbours/overload.toml`, eight cores, one run each | Light users' p99, ms: small; large | Served |
| --- | --- | --- |
| Before | 62; 1,739 | 63,700 IOPS, 520 MiB/s |
| With the order by cost, and other speed work | 65; 182 | 62,300 IOPS, 541 MiB/s |
| With shares, and large writes due at once | 41; 40 | **35,500 IOPS,** 491 MiB/s |

## What went wrong

- **Greedy VMs pay:** 8 to 25% of all IOPS in `noisy.toml`, and 29% with two far greedier ones on three shards.
- **Heavy writers of large requests now take too much,** as the last row shows. The likely cause is that a disk may always have four requests in flight, whatever they cost.
- The share was first scaled by the mean round trip. The queue then passed for distance, and on a slow CPU the share did nothing.
- Large writes that were not due first joined the fair order. On disks that were just too slow, small writes' p99 rose from 37 to 232 ms.
  With only the due ones in it, T8's waits were 14.2 and 18.1 s, against 12.3 and 16.9. So slow drives and links keep their old order.
  That gave 14.2 and 16.1 s, so the order was at most part of the cause. The tables' runs were before this change.
- Moving a busy shard's targets had cured its overload in the simulator. That is now left to the balancer.
- A shard that was stopped for 2 s catches up in 7 s at three quarters of the capacity. At nine tenths the other two are overloaded, repair gets its sixteenth,
  and half of the volumes were still degraded after 16 s. That is [mended](catching-up-under-load.md).
- **One estimator has not replaced the rules for T5 to T8, T17, T24, T26 and T30.** Only the host's and the credit's averages are now
  [one type](../crates/core/src/flow/estimate.rs). Health keeps its own, and no constant has gone.
- Granting overdue writes at least 1 MiB a second took T38 from about 20 s to 15, which is no cure. It was left out too.

## The least share

The 35,500 IOPS did not come back. `neighbours/overload.toml` on eight quiet cores, in turns:

| | Thousands of IOPS | Light users' p99, ms |
| --- | --- | --- |
| No shares | 68.4, 67.0 | 133, 113 |
| A share of 8 or more, and four requests of any size | 61.8, 58.3 | 36, 37 |
| The same, with those four held to the share too | 60.8, 60.3 | 29, 39 |
| That, from 90% busy | 56.3 | 48 |
| **That from 75%, with 16 or more** | 67.8 | 49 |

So the four requests were not the cause: with 8, turns are too empty. They are held to the share all the same, since they cost up to 68.

Three pairs beside a full CI had 23.9, 29.3 and 29.5 at 71a097d4, and 39.8, 35.3 and 75.2 at ae9fe772, which has other speed work too. Those mostly show the machine's load.
`noisy.toml` and `peak-wide.toml` have not been timed with 16 and 75%.
