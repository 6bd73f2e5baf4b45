# What steady write-back costs

## Status

Current.

## Problem

The headline figures come from fresh nodes, whose [cold log](cold-log.md) puts write-back off. With `size_divisor`, which forces it, a request cost nodes twice the CPU and six or seven times the operations.
But that also cuts a slab to 1 MiB, the log to a few slabs and the deltas to 32. **How much of it would a real node pay?**

## Method

[`steady.toml`](../workloads/steady.toml) has three nodes of four shards and twelve emulated drives, at 10,000 IOPS each. They are 80% full, so there is no cold log. Slabs are 8 MiB, and a shard's log is 512 MiB and is not cached.
By arithmetic the logs wrap twice before the timed part, and three times in it. `steady-twin.toml` is the same load on roomy nodes.

A node of 100 TB has 250 GB of log. If 2% of it changes in a day, that is an eighth of the data in use, and here it is a sixth. That ratio is an assumption, so one run has no skew at all, which leaves the most survivors.

All ran in memory on 32 cores that did nothing else, with no profile and no link-time optimisation. No run had an error or a violation. The machine lost CPU to its host in the first two rounds, so only the third's latencies compare.

| Runs in turns | Fresh, a19f3874 | Steady, a19f3874 | Steady, now | With no skew, now |
| --- | --- | --- | --- | --- |
| Nodes' µs for a request | **358**, 273, 260 | 274, **277**, 265 | 271, 267, **281** | 286 |
| Write p99, ms | **12.6**, 4.7, 2.6 | **7.1**, 5.7, 2.7 | **7.0**, 3.3, 2.9 | 3.3 |
| Device operations for a write | 1.3 to 1.4 | 4.5 | 4.5 | 5.6 |
| Bytes written; read; put off, for each one stored | 1.20; 0; 0.31 | 1.71; 0.67; 0 | 1.70; 0.67; 0 | 2.03; 1.06; 0 |

**So steady write-back costs 1.02 times a fresh node's CPU in the calmest pair, and 3.3 times its operations.** The profiles of that pair differ by 4%. With no skew it is 1.1 times.
The fresh node also pays for memory that tmpfs must find it, which was much in its first run. At a quarter of the size, side by side, the ratio was 1.06 to 1.09 in three rounds, and 0.83 and 0.84 in the two whose memory was new.

On the same machine `size_divisor` took a load of 1,226 IOPS from 521 µs to 880, and from 2.5 operations to 14.5. Nearly eight of those are flushes, against 1.3 here.
A fold then has a batch for every few blocks, and write-back one for each MiB, and each batch flushes up to twelve drives.

### The least that it needs

These are one shard's counts, at a quarter of the size. It logs 5,400 writes a second, and about half of their blocks survive.

| A second | Counted | The least | Why |
| --- | --- | --- | --- |
| Commits | 1,630 | The same | A fresh node has as many |
| Writes to homes | 3,160 | The same | Each is a run of survivors, of 1.9 blocks. Only a longer log makes fewer |
| Reads of the log | 800 | 190 | In pieces of 256 KiB, dead blocks included |
| Write-back's flushes | 70 | The same | One for each drive and segment |
| Pages written; their flushes | 480; 190 | 480; few | The deltas are an eighth of their usual number |
| Guests' reads, and pages | 1,100 to 1,700 | Not counted | A fresh node reads 560, since its log is cached |

So about a tenth of the operations could be saved.
The least CPU is the kernel's part of those operations, and a check of each block. In the profile, io_uring's workers, which stand in for the drives, took 3.7% more of the nodes' CPU, and Baton's own code 4.9%. The shards' time in the kernel fell by 4.3%.

## Options

Six clusters of a quarter of the size ran side by side, twice. Each row but the first is on top of the second.

| Option | Nodes' µs, with those of the row that it is built on | Operations | Verdict |
| --- | --- | --- | --- |
| a19f3874 | 272, 277 | 4.4 | |
| **Blocks that lie side by side go home with no copy. One look at the index for each write, and one record for each extent** | 271 (272), 273 (277) | 4.4 | Kept. At full size it is within the noise |
| Reads skip up to 8 dead blocks, and not 2 | 272 (271), 273 (273) | 4.1 | It reads 38% more bytes |
| Up to 64 | 271 (270), 273 (271) | 4.1 | 47% more |
| Operations go in waves, and only a wave's end brings upkeep | 269 (271), 274 (273) | 4.4 | No gain |
| That, outside the turn's budget; and twice as deep | 271, 272; 270, 270 (270, 271) | 4.4 | No gain, and longer turns |
| Folds of 128 pages, and not 32 | 270 (271), 273 (273) | 4.4 | 7% fewer flushes, and longer turns |
| All of those, with 8 dead blocks | 267 (270), 269 (271) | 4.0 | 1% |

The options that were not kept were switches of a few lines, in a throwaway build.

## Decision

Write-back keeps its design. [The guide](../docs/PERFORMANCE.md#in-steady-state) gives the steady state beside the fresh figures.

`full-twin.toml` now has the `size_divisor` of `full.toml`. In one run of each, a request cost nodes 972 µs on full nodes and 838 on the twin, with 21.8 and 14.0 operations for a write.
So snapshots, clones and fullness cost 1.16 times the CPU there, and the rest of the "2.4 times" was the divisor.

## What went wrong

- We expected the wake-up for each operation to be the cost. Requests already bring a shard 5,000 turns a second, and write-back added next to none.
- Our first workload had 5 GiB for each node, and so slabs of 2 MiB without our noticing. A pool has at least 2,048 slabs.

## What stands in the way

- **The index here fits the CPU's caches far better than one of 100 TB.** Its lookups are most of what write-back adds to Baton's own code, so expect more there.
- No real drive has been timed. Flash pays for scattered writes in its own garbage collection, which the emulation leaves out.
- Snapshots at true proportions have not been run. They [move each block three times](full-nodes.md).
