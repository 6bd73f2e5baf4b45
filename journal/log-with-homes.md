# A log as a write buffer, and a home for every block

**Status:** current, with [a cold log](cold-log.md) added since. The figures here are from before that. It replaces [the pure
log](pure-log.md), its cleaner, priming and pacing.

## Problem

At 571e0bb a block stayed where its log entry put it, and a cleaner moved the survivors. That was fitted to young data on one
roomy virtual disk. A real node is 70 to 85% full for years. There the cleaner wrote 3 to 8 bytes for each one stored and read up
to 13, and a MiB that had been written in order took 256 reads.

## Options

Device bytes written / read for each byte stored. The workloads ran in memory, one run each, on a busy machine. Fewer writes share
a commit there than on a disk, so headers cost more.

| | The pure log (b04b2af) | The pure log, tuned (42f8fdd) | **A log with homes** | Limit |
| --- | --- | --- | --- | --- |
| Filling by 1 MiB writes | 2.2 to 2.4 | 1.03 to 1.06 | **1.01** | 1.25 |
| `drain.toml` | 1.88 / 1.44 | 1.33 / 0.17 | **1.42 / 0.01** (on disk) | |
| `aged.toml` | 3.31 / 3.36 | 2.70 / 1.49 | **1.72 / 0.05** | 1.9 / 1.1 |
| `store/uniform.toml`: 4 KiB, 75% full | 3.63 / 3.65 | 3.48 / 2.21 | **2.405 / 0.02** | 2.4 / 1.4 |
| The same on a counting disk, 8 requests a commit, no cache of the log | | | **2.07 / 1.14** | 2.4 / 1.4 |
| 80% full and far beyond the caches, on a counting disk | 6.8 / 15.8 | 4.9 / 3.7 | **2.53 / 1.36** | 2.8 / 1.6 |
| Reads for each MiB afterwards (4 when new) | 256 | 256 | **4** | |

The counting disks differ: 2 GiB for the pure logs, and 8 GiB with the shares of a 100 TB node for ours (`tests/it/costs.rs`).

The tuned log has no ring, priming or pacing, keeps live bits in memory, and folds pages lazily. It lacks a stream for large writes, which made
no difference in the model. It drew 1,048 false ENOSPC in `uniform.toml`, for a reason that we did not find. f908f5e removed it.

## Decision

A log with homes. Its cost hardly rises as a drive fills, and it alone keeps order. Within that design:

- **A row in memory says which of its blocks are zeros.** That is 32 bytes more for each extent. In return no change reads a page, a
  trim frees a unit at once, and space is counted exactly.
- **A block that is ahead of the applied entry never goes home, and is never folded.** So an entry that is being applied beats every home
  and page, without looking.
- **A checkpoint is a frozen copy.** The old one imaged each part as it then was, and replay had to tolerate parts that were missing. Here the
  maps are shared chunks that are copied on a write, which is also what snapshots will need.
- **Pages go to fresh places,** and the row holds their checksum. Two slots for each would be no smaller, and a log that was cut short would meet
  pages that are newer than itself.
- **Nothing on disk lists a segment's blocks.** A pass over the index at start-up finds them.
- **Write-back has one pace:** 2 operations in flight, rising to 64 with its debt. At the log's limit writes wait, and are not refused.
- **A log was 256 MiB, or 0.25% of the data if that is more.** [Its length has changed.](cold-log.md#decision) A short one is also kept in memory, so write-back reads nothing.

### At 100 TB

`--example scale` writes the real metadata, with 8 shards, and stops just before a checkpoint. Three restarts each, on one disk of a busy machine:

| | 1 TB | 2 TB | 100 TB, extrapolated |
| --- | --- | --- | --- |
| Replayed, MiB | 611 | 1,226 | 61,000 |
| Restart, s | 0.81 to 0.86 | 1.33 to 1.62 | about 50, on that one disk |
| Of which on one thread, s | 0.09 to 0.14 | 0.14 to 0.19 | about 6 |
| CPU, s | 2.2 | 4.5 to 5.1 | about 240 |
| Peak memory in a restart, MiB | 313 to 323 | 599 to 622 | 30,000 |

So 100 TB restarts in about 21 s on 16 cores whose drives read 4 GB/s together, and in about 36 s on 8. Neither has been run.

Counted, in GiB: rows 12.1, deltas 5.3, chunks 0.9, the segments' lists 1.3, and cached pages 3.8, which is 23.4. That is for full extents.
An extent with one block in it has a whole row.

## On a virtual disk with a write cache

Six nodes share one disk. Each pair of rows is three runs in turns.

| The drain's write p99, ms | | | |
| --- | --- | --- | --- |
| **A benchmark machine:** 571e0bb | 5.7 | 44 | 5,628 |
| cb7a788, a log of 1 GiB | **34,636** | **34,963** | **23,446** |
| **Again:** 571e0bb | 269 | 4,375 | 159 |
| e1c0283, a log of 256 MiB | **57,836** | **73,138** | **47,972** |
| **With half the working sets:** 571e0bb | 5.3 | 6.6 | 17,023 |
| bdca099 | 6.7 | 36 | 8.9 |
| **The development machine,** full working sets: 571e0bb | 802 | 4,862 | 5.3 |
| Just after bdca099 | 1,348 | 5,874 | 581 |

With the full working sets, the benchmark machines carried 82 to 84% of the load with the long log, and 52 to 72% with the short one. The worst of those runs
had 1,283 violations, whose text we did not keep. A forced overload elsewhere gave only stalls of over 10 s, which suggests what they were and does not show it.

[The cold log](cold-log.md) has the cause, and the remedy.

## What went wrong

- **We built first, and replayed no pattern on that disk,** though the design warned of it.
- **We trusted the model's count in blocks,** and shortened the log to fit 13 GB. That made it worse.
- The pause for bulk writers (`core/shard/bulk.rs`) was fitted to the same disk. It is still there, and has not been measured with this store.
- The store's bugs were nearly all about drives that come and go: see [the pool](pool-of-drives.md#what-went-wrong).
