# Using every drive

**Status:** current. It replaces the affinity of a shard for one drive in [one pool of drives](pool-of-drives.md).

## Problem

A shard kept its data on its log's drive until that was 10% fuller than another. With twelve drives and two shards, the busiest took 6.0 times the mean.
A blank replacement, being the emptiest, took every new unit. And a block device was never told what is free.

## Options

Three nodes of two shards, on twelve [emulated drives](emulated-drives.md) of 20 MiB/s, with requests of 1 MiB. The roofline is 240 MiB/s of writes, and 720 of reads. Each figure is from one run.

| Where a large write goes | Eight volumes write, MiB/s | One volume | Twelve read | A lost drive touches | A commit of n such writes flushes |
| --- | --- | --- | --- | --- | --- |
| A node with one drive, for scale | 18 | | 60 | | |
| The shard's drive, as before | At most 40 | At most 20 | At most 120 | One shard's volumes, until the node fills | One drive |
| Its extent's drive, chosen by the extent's number (ad04b744) | 67 | 23, on a busy machine | 607 | Every volume, in a twelfth of its extents | Up to n + 1 |
| **The next drive in turn, for each 256 KiB** | 109; with 32 volumes, 212 | 125 | 585 | Every volume, in up to a third of its extents | n + 1 |

The last two columns are reasoned. The second design still wrote the log's zeros at the old rate, with which the third had 134 and 94.
With drives of 500 IOPS, twelve served 15,883 small reads a second, and one 1,495.

| Where a log goes | Verdict |
| --- | --- |
| One drive for good | It takes every small write, and wears out first |
| Each segment to the next drive | Not built. With one commit in flight it is no faster, and a drive lost at a restart would cost every shard its index |
| **The next drive after 128 MiB or four checkpoints' worth, with a checkpoint on arrival** | Chosen. Replay needs two drives only during that checkpoint |

After 3 GiB of 16 KiB writes, the busiest drive had moved 1.2 times the mean, against 6.0 for d2047c4. That was on twelve folders of one real disk, which others were using.
The write p99 was 139, 26 and 33 ms, against 23, 480 and 17: too noisy to rule out a loss. A log's first stay on each folder does write to fresh space.
`large-full.toml` passed with no violation, on a machine too busy for its latencies to compare. In a later run on as busy a one, the median second's write p99 was 29 ms in the first minute and in the last.

## Decision

[A round robin](../crates/store/src/space/round_robin.rs), weighted by free space, deals out direct writes, first homes and the cold log's slabs. A commit is bounded for each drive.
[The log moves](../crates/store/src/rotation.rs) to the drive with the fewest other logs, so nothing moves on a node with a shard for each drive.

The price is in repair. An extent whose page is lost is fetched whole, so data that was streamed costs up to 1.75 times what the lost drive held.

A block device gets [discards](../crates/store/src/space/discards.rs) for slabs that have been free for 5 to 10 s, in runs of up to 64 MiB, ten a second. Free units in a slab that is partly used get none.

## What went wrong

- With an extent on one drive, a stream's consecutive writes queued there. Credit took that for the node's limit.
- Zeroing ahead of the log took an eighth of the node's large writes, all on one drive, which then set the pace. It now takes an eighth of that drive's.
- A page went beside its extent's first home, which for one stream is on every fourth drive. That was found by reading.

## Left

- Few streams didn't fill slow drives, until [direct writes started early](early-direct-writes.md).
- An emptied node with four drives of 100 MiB/s was rebuilt at about 110 MiB/s beside a quarter of the drain. That is a third of what was spare, and the write p99 went from 7 to 16 ms. [Later trials](full-rebuilds.md) have more.
