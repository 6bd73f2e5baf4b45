# One trip for a cold read

**Status:** current. It extends [the log with homes](log-with-homes.md) and [layers](layers.md), and replaces their figures for memory. No format changed.

## Problem

A node of 100 TB caches one page of sums in a hundred. A read waited for its page and then for its block, and under snapshots for one layer's page after another's.
The index took 29 GiB of a budget of 32 before any snapshot, and a snapshot's row took over 250 bytes even for one block.

## Options

100 TB is 24 billion blocks, so the budget is 11 bits for each. All but the last option were weighed on paper.

| Where sums live | Operations for a read | Verdict |
| --- | --- | --- |
| In memory | 1 | 91 GiB |
| Beside the block, in a longer sector | 1 | A lost write leaves a pair that matches ([L7](bugs/L7-blocks-with-like-sums.md)). It also needs drives formatted so, or 12% more space |
| The same, with two bits of each block's generation in memory | 1 | 6 GiB more, the same drives, and four lost writes in a row pass |
| In a seventeenth block of each unit, read in one span with the data | 1, of 22 KiB | Five times the bytes, and each small write must rewrite that block by itself |
| **In pages, as before, read beside the block** | 2, together | Chosen. The row in memory already says where both are |

## Decision

- **A read asks for its pages and its blocks at once** ([`jobs/prefetch.rs`](../crates/store/src/jobs/prefetch.rs)). It still chooses its blocks once it has the pages, and takes prefetched bytes only if their sum matches.
- **Rows are packed in memory** ([`index/row.rs`](../crates/store/src/index/row.rs)): 35 bytes for an extent in order, 110 for a scattered one, and 39 for one block. Each took 136, or 168 above a snapshot.
  A level of a stack takes about 15 in place of 72. Unpacking is 11% of a cold store's own profile, with the cache misses that rows had before. Its cost to a whole node has not been measured.
- **The cache of pages grows with the data,** and not with the rows.
- **A start reads the log once** until a frame is missing. It used to read all of it twice.

### Speed

`--example scale -- serve`: one shard with the real metadata of 30 GB and the caches' shares of a 100 TB node, on an emulated drive of 80 µs over memory. Its rate in % of the same store's with everything cached,
in three pairs that ran side by side, on a busy machine:

| 4 KiB, uniform | Reads, depth 1 | Depth 8 | Depth 64, short of CPU | Writes, depth 8 | Depth 64 |
| --- | --- | --- | --- | --- | --- |
| Written in order | 104, 105, 105 | 94, 102, 105 | 72, 77, 78 | 85, 89, 92 | 75, 78, 92 |
| Aged | 93, 99, 99 | 92, 93, 93 | 60, 70, 71 | 94, 97, 120 | 104, 120, 121 |
| Aged, under four snapshots | 97, 98, 99 | 85, 94, 105 | 54, 55, 89 | 89, 92, 99 | 92, 115, 125 |

**The goal of 90% for reads is missed once the shard is short of CPU.** A cold read is still two operations, so the limit is half of the cached rate where those are the whole cost.
Each figure is from 2 s, and at depth 64 write-back had not quite levelled off. Under snapshots the writes go only to blocks of the top layer.

The prefetch by itself, in a real cluster of three nodes with twelve such drives each, and `cache_divisor = 1000` against 1. Each figure is one pair of runs in turn, and the cached rate alone drifted by a quarter:

| Reads | Before | After |
| --- | --- | --- |
| One at a time on each of 12 volumes | 75% | 95, 103 and 69% |
| Saturated | 69% | 70% |

Saturated small writes there ran at 100% and 115% of the cached rate before any of this, and at 83% in one later pair. So we did not reproduce their half speed, and left folding as it is.

### Memory and restart

**Measured at 0.25 and 0.5 TB, and not at 5,** for want of room. Two shards, in memory, on a busy machine; the range of three restarts. Each snapshot is followed by one scattered 4 KiB write for each MiB,
so that the four hold a fifth of the space. The old index opened the same stores once, in a debug build.

| | 0.25 TB | 0.5 TB | 100 TB, by the slope |
| --- | --- | --- | --- |
| **In order:** peak in a restart, MiB | 54 to 57 | 97 to 98 | 16 GiB |
| With the old index | 82 | 151 | 27 GiB |
| Peak under writes, MiB | 197 | 253 | 22 GiB |
| Replayed, MiB | 160 | 318 | 62 GiB |
| A restart's CPU, s | 0.52 to 0.70 | 0.95 to 1.01 | 190 |
| **Aged, with snapshots:** peak in a restart, MiB | 117 to 122 | 211 to 219 | **36 GiB** |
| With the old index | 222 | 429 | 81 GiB |
| Peak under writes, MiB, while the cache still grew with the rows (7 GiB of it) | 293 | 472 | **70 GiB** |
| Replayed, MiB | 455 | 894 | 172 GiB |
| A restart's CPU, s | 1.39 to 1.53 | 2.70 to 2.89 | 580 |

Later, 1 TB in order on eight shards kept to that slope: 216 to 223 MiB in three restarts of 0.6 to 0.7 s, which replayed 643 MiB for 2.3 to 2.6 s of CPU. Its peak under writes was 708 MiB.

A fill of 5 TB (`--example scale -- fill FOLDER --terabytes 5 --shards 24`, in memory on 32 cores) was cut off after 190 s, at 2.17 TB. One of 1 TB was cut off at 0.54.
Neither had reached its overwrites, so these three restarts of each are not at the worst moment.

| | 0.54 TB | 2.17 TB |
| --- | --- | --- |
| A restart, s; its CPU, s | 0.28 to 0.31; 3.7 to 3.8 | 1.20 to 1.25; 12.5 to 13.1 |
| Replayed, MiB | 207 | 803 |
| Peak memory, MiB | 269 to 280 | 791 to 804 |

Both grow about as the data does. That slope is 31 GiB for 100 TB, twice the one above, and we did not find out why.

By the first table, 100 TB would restart in about 12 s on 16 cores, or 36 s with such snapshots, against an aim of 10. **With such snapshots on every volume it does not fit in 32 GiB.** What is left to try:

- The budget of deltas is two for each row, frozen or not. By the data it would be about 6 GiB less there.
- A checkpoint's frozen copy doubles each chunk that is written meanwhile. That is our guess at why the peak under writes is so much higher.
- Replay reads every payload to find the headers between them, and loading unpacks each row twice more after packing it.

## What went wrong

- A failed prefetch counted as each block's first failure, and the whole run was then read again. So one bad sector made 64 blocks unreadable. The simulator found it.
- The first timings showed one operation for a cold read. The reads had the fill's seed, and so met only blocks that had deltas.
- The example skipped zeros that were meant for a unit which had held pages, and the store rightly called that damage.
- Reading the log once shifted a test's draws, and showed [L66](bugs/L66-a-label-that-comes-and-goes.md).
