# Why the wide peak falls behind

**Status:** current. **`peak-wide.toml` still falls seconds behind when the hypervisor takes CPU away.** Nothing was changed for it.

## Problem

One run of three had a write p99 of 5 s. [CPU shares](cpu-shares.md) were the suspect.

## Options

Eight runs in memory on 32 cores, in turns, with a least share of 16 and with no shares. The build was not guided, and its busy shards left gaps of up to 400 µs.
Every 2 s we sampled each thread's time on a CPU and in its queue, and the stolen time. No run broke a promise or moved a target.

| | The most that was stolen, cores | The databases' write p99, ms | The web servers' | Served, of 89,700 IOPS |
| --- | --- | --- | --- | --- |
| No shares | 0.4 | 26 | 28 | 89,700 |
| | 3.9 | 40 | 87 | 89,700 |
| | 6.0 | 1,936 | 267 | 89,700 |
| | 9.3 | 13,976 | 2,568 | 80,000 |
| Shares | 3.3 | 2,580 | 514 | 88,800 |
| | 3.6 | 2,767 | 57 | 89,600 |
| | 5.5 | 2,468 | 498 | 88,900 |
| | 11.8 | 10,150 | 2,933 | 78,100 |

- **Every fall began with stolen time,** in one run as little as a core. Without any, most seconds had a p99 of 13 to 30 ms, with shares or without.
- **It is the hottest volumes that fall behind.** By the workload's skew each of three needs about 5,200 requests a second, and has at most 32 in flight. So it falls behind once a request takes 6 ms.
  The calm median was already 3.3 ms.
- **That median is largely the wait for a CPU.** The benchmark pins shards only if as many CPUs are left over, so not these 18. The worst shard waited in a run queue for a fifth of its time, while five CPUs were idle.
  Baton used 23 cores: shards 13.3, io_uring's threads 2.7, the nodes' others 0.4, and agents 6.8.
- **Shares seem to make it worse.** A volume that is behind looks greedy, and is held to 16. With shares it fell behind under less steal, and no backlog had gone by the run's end. Without, one of 2 s went in 9 s.
  No two runs had the same steal, so that is not proved.

Three shards on eight cores of a busy machine, with a least share of 8, were offered 31, 46 and 92 thousand IOPS of the peak's mix. They served 31, 27 and 33 thousand, and 316, 338 and 392 MiB/s.

## Decision

None yet. Next to try are a share that applies only while light volumes wait longer for turns than for a CPU, and shards with CPUs of their own at this size.

## What went wrong

A small copy with two hot VMs, on the busy machine, settled nothing. The databases' p99 was 61 and 21 ms with no shares, 81 and 338 with 8, 293 and 3,826 with 16, and 68 and 3,842 with 32.
The two worst ran one after the other, and we had not sampled the stolen time.
