# Why the wide peak falls behind

**Status:** current. Two causes are mended. [T41](bugs/T41-half-the-cpu-at-the-peak.md) has the third, which was found later.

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

### Where the shards run

The rest of this section's runs are of one release binary with switches, in memory on 32 quiet cores, for 6 to 12 s. None broke a promise or moved a target. **Most rows are a single run.**
A starred one was a machine's first, which is always slow.

| `peak-wide.toml` | The nodes' CPU for a request, µs | Write p50, ms | Write p99, ms | The load driver's own p99 lateness, ms |
| --- | --- | --- | --- | --- |
| Left to the kernel | 200*, 187, 182 | 3.8*, 2.5, 2.3 | 23*, 11, 6.8 | 10*, 3.5, 2.2 |
| That, with no gaps between turns | 188 | 2.1 | 11 | 4.2 |
| That, with third copies deferred up to 10 ms | 178 | 2.7 | 8.6 | 2.7 |
| That, with slices of 300 µs for shards | 181, 183 | 2.5, 3.1 | 8.8, 15 | 2.8, 5.2 |
| The benchmark sets CPUs aside (a bound) | 144 | 1.7 | 4.4 | 0.5 |
| **A busy shard and its workers keep to one CPU** | 148 | 2.2 | 7.9 | 2.6 |
| That, with the short slices | 190*, 170 | 3.5*, 2.6 | 19*, 19 | 8.4*, 5.2 |

So the machine was full because shards and io_uring's workers woke each other across CPUs. Keeping them together frees about three cores, and leaves the calm p99 as it was.
Three shards on eight cores of a busy machine, in turns, took 133, 139 and 141 µs when kept, and 155, 163 and 156 when not. Their p99 was 9.8, 8.4 and 10.4 ms, against 8.6, 8.3 and 10.0.

### A disk that is behind

A share of 16 is about 13 of a database's requests. At 5,200 a second that needs a round trip under 2.5 ms, which is the calm median. So a disk that had once been held could not catch up.
Ten busy loops, at a higher priority than the shards, stood in for stolen time during 4 s of 12:

| | The databases' write p99, ms | The web servers' | The median second's |
| --- | --- | --- | --- |
| As it was | 831 | 275 | 347 |
| Kept to a CPU, and a least share of 40 | 28 | 16 | 15 |
| **Kept to a CPU, and 16, but twice the disk's usual rate** | 106 | 16 | 7.5 |

The two lower rows had the short slices. The shares were not timed there without the first change.

| `noisy.toml` | The other classes' write p99, ms | Thousands of IOPS served |
| --- | --- | --- |
| A least share of 40 | 2.8 to 3.4; in another run 5.8 to 6.1 | all 140; 137 |
| **16, or twice the usual rate** | 4.3 to 5.1 | 130 |
| With the greedy load doubled: 40 | 4.7 to 6.3 | 205 |
| 16 alone | 3.0 to 3.5 | 143 |

In `neighbours/overload.toml`, on eight busy cores, light users' p99 was 93 and 49 ms with 40, and 29 and 33 with 16.

### Twice the capacity

Three shards on eight cores of a busy machine, with the peak's mix, at cde0ade5. Offered 31, 47, 62 and 93 thousand IOPS, they served 31; 44 and 38; 39; and 44 and 42.
At 93 the large writes' p99 was 5.1 and 5.9 s, and the databases' 7.8 and 7.9. No target moved. We did not time the return to calm.

## Decision

- **[A busy shard keeps to the CPU that it is on,](../crates/node/src/affinity.rs)** with its workers, unless `cpus` is set. Another thread looks every 50 ms, and lets it go if it is kept waiting,
  has little to do, or needs more than one CPU. No two keep to one core.
- **[A disk may exceed its share](../crates/core/src/flow/share.rs) up to twice the rate that it had while calm.** That rate fades over a minute, and a disk that was greedy from the start has none.
  The runs above allowed it four shares in flight. It now has 2.5, which is the 40 that was measured.
- The least share stays 16, since the neighbours' p99 comes first. `SHARE_MIN` of 40 would serve two fifths more to greedy VMs, and nearly double that p99.

## What went wrong

A small copy with two hot VMs, on the busy machine, settled nothing. The databases' p99 was 61 and 21 ms with no shares, 81 and 338 with 8, 293 and 3,826 with 16, and 68 and 3,842 with 32.
The two worst ran one after the other, and we had not sampled the stolen time.

- The tables' runs looked every 100 ms. Eight busy loops on a kept shard's CPU then stalled writes for up to 104 ms, which is too near the silence that moves targets.
  At 50 ms the stall was 58 ms, and the nodes took 129 and 126 µs a request, against 133 and 129. No target moved in either.
- We suspected spaced turns. Without them it was no better.
- Short slices help agents, and we expected them to help shards. Most runs with them were worse.
- A disk that has had no calm 125 ms since it was attached has no usual rate, and is still held to its share.
