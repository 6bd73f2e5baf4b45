# The packed index

## Status

Current. Shared pages and packed checkpoints begin at version 21. [The latest figures](#a-second-measurement) are at the end.

## Problem

A node of 100 TB with seven daily snapshots is to fit in 32 GiB, and restart in 30 s. With [loose blocks](loose-blocks.md) its rows alone needed about 100 GiB.
That is 360 bytes for each MiB that it stores. A daily of 1% adds a row of two or three blocks to nearly every extent, and each row took about 130 bytes, and 48 more for its deltas.

## Options

We had taken most of those rows for ones that only snapshots read, and planned to move them to disk. That was wrong. A layer holds the *new* blocks, and after a week the live volume still reads over nine in ten of them.

| Option | Verdict |
| --- | --- |
| Move rows that only snapshots read to disk | Hardly any row is one. |
| Keep a row's cells in its page | A cold read would take two trips. |
| Copy the old block out at write-back, so that snapshots' rows are cold | The least memory, and expiry would copy nothing. But it turns layers, rewinds and repair upside down. Not built. |
| **Keep in memory only what a read needs, and share the rest** | Chosen. |

## Decision

- **A chunk is one allocation** of [packed rows](../crates/store/src/index/rows.rs). A sparse row is its version and its loose blocks, at 6 bytes each, or 7 for a run.
- **Sixteen sparse rows share a page.** That saves 13 bytes of each, and most of their pages' room and writes.
- **The stacks are gone.** A read asks each layer, and prefetches them all at once.
- **Deltas and the page cache shrink as snapshots' rows grow.** They used to grow with them.
- **A unit whose cells are all in use** takes two bytes.
- **A checkpoint holds those bytes as they are,** and a restart skims sparse rows without unpacking them. Shards claim their units from the pool together, by bitmaps.

## Numbers

They are from [`scale`](../crates/store/examples/scale.rs): one shard, with `--aged --snapshots 7`, so no two homes lie side by side. Each of eight days overwrites 1% in 4 KiB writes, and the oldest snapshot is deleted.
The peak is that of the last two days and the checkpoints after them. For that, the peak was reset by hand, and the heap was counted by a wrapper of the allocator.
Each restart is at the worst moment, from a log in memory. It is the worst of three, in CPU time, since the machine was busy.

| TB stored | 0.108 | 0.215 | 0.430 | By the slope, for 100 TB |
| --- | --- | --- | --- | --- |
| Peak resident MiB, before | 237 | 445 | | 188 GiB |
| Peak resident MiB, now | 134 | 160 | 250 | **36 to 41 GiB** |
| Peak heap MiB, now | 77 | 112 | 183 | 32 GiB |
| Log replayed, MiB, before | 642 | 1,304 | | 600 GiB |
| Log replayed, MiB, now | 82 | 157 | 318 | 72 GiB |
| Restart, s, before | 3.3 | 7.2 | | 450 s on 8 cores |
| Restart, s, now | 0.45 | 0.86 | 1.67 | **47 s on 8 cores, 24 s on 16** |

So memory is a fifth of what it was, and **still misses 32 GiB** for a node that stores 100 TB, all of it aged. At 85% full that is 31 to 35 GiB. Homes that lie in order save 6 GiB.
2% a day in writes of 4 to 16 KiB takes the same memory as 1%. The restart meets 30 s from 13 cores on. Real drives add the time to read the log.
This is a slope taken 230 times as far as it was measured, and a restart's tables of cells will miss the CPU's caches more often there.

| Bytes for each MiB stored | |
| --- | --- |
| The bottom layer's rows | 98 |
| Seven layers' rows, and all chunks' summaries | 167 |
| Deltas, over half of them for blocks in the log | 37 |
| Which rows each segment of the log has | 25 |
| The page cache | 10 |

With seven dailies, by `costs::loose`:

| Before, and now | Space for each live byte | Device bytes written | Read | Operations |
| --- | --- | --- | --- | --- |
| 1% a day | 1.089, 1.076 | 4.75, 3.66 | 6.42, 5.47 | 2.41, 2.51 |
| 2% a day | 1.161, 1.145 | 4.33, 3.32 | 4.64, 3.72 | 1.09, 1.16 |
| 5%, skewed | 1.285, 1.273 | 3.45, 2.74 | 3.06, 2.45 | 0.82, 0.89 |

Only one step was measured by itself. Skimming sparse rows and deferring records as bytes took a restart of 0.215 TB from 1.6 s and 113 MiB to 0.8 s and 89.

## What it costs

- Under seven dailies the page cache is a quarter of its size. A read that misses it is still one trip.
- A read without stacks looks at every layer above its block's. That has not been timed.
- A footprint still counts a page for each row, so it is about 2% too high under dailies.
- A clone's loose blocks take 6 bytes each. So a node that held nothing else would need 1.5 GiB for each TiB.

## A second measurement

**The restart above no longer held.** A store of 0.215 TB replayed 411 MiB, and not 157. That is eight images: two, four of changes between them, and two that the [paced](sliced-walks.md) second one lets through.
In a profile the changes took 45% of a restart, loading the image 21%, the pass over the rows 18%, and reading the log 14%.

Three things then changed.

- **An index of over 1 GiB is checkpointed sooner,** down to twice its size, and lets only as much through as it writes. So three images of changes are replayed at most.
  That writes 12% more to the drives. We estimate its CPU at 2% for dense volumes, and [the benchmark's](full-nodes.md) at 8%. Raising `long_replay_bytes` undoes it.
- A home takes 4 bytes where its drive and its number fit, which saves 15 for each MiB of an aged row.
- A write is noted once for its segment, which by count saves 12.

These are of four shards on four cores, with each restart three times. The example now resets the peak itself.

| TB stored | 0.161 | 0.323 | 0.323, with the old spacing |
| --- | --- | --- | --- |
| Log replayed, MiB | 181 | 361 | 580 |
| Restart, s | 0.21, 0.21, 0.21 | **0.43**, 0.32, 0.33 | 0.47, 0.41, **0.48** |
| Resident after a restart, MiB | 76 | 127 to 132 | 135 to 137 |
| Peak resident under writes, MiB | 242 | 315 | 333 |

**Both goals are still missed.** In proportion to the larger size's median, 100 TB restarts in 50 s on 8 cores and 25 s on 16, where the old spacing takes 72 and 36. By the slope of the two sizes it is 35 s on 8.
The peak's slope is 44 GiB, from two single runs, so it shows no gain. That of a store that has just restarted is 31 GiB.

A third size, 0.645 TB, was killed near the end of its fill, at a moment that we don't know. It replayed only 389 MiB, but took **2.2 s,** which is 170 s for 100 TB on 8 cores.
Probably it was merging. The example merges flat out with no writes between, so its log is then all records, and the spacing counts bytes. If so, the example's worst moment is not the worst. That was so, and [has been fixed](bugs/T989-a-restart-replays-too-many-records.md).

## What is left

- Each replayed change packs its chunk anew, which is a third of a restart.
- A restart's pass over the rows could run on other threads, and its reads ahead of its work.
- Seven layers' rows are over half of the memory, and their cells are within a byte of what any address needs.
