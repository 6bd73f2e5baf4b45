# A pure log: data is written once

**Status:** replaced by [a log with homes](log-with-homes.md), which keeps its frames and its kind of checkpoint.

## Problem

The starting design logged each write, and later copied it into place. In the drain, twelve shards append 43 MB/s each to one device that
does 2.7 GB/s, or 111,000 random 4 KiB writes a second. Copying into place is up to 126,000 more block writes a second, in the same queue as the
commits whose p99 is the project's first number.

## Options

We chose to write once before measuring anything, and built the other side afterwards.

| Side | Commit |
| --- | --- |
| Write once: a block stays where its log entry put it, and [a cleaner](cleaner.md) makes room | 0b2f9fd |
| A log of 512 MiB, written back to a 1 MiB home for each extent, in a sparse file. Large writes are logged too | 8bf53a9, removed by 54a0ffa |

The drain at full load, in turns, on 32 cores and one virtual disk. *Bare* is the p99 of `compare/bare-flush.fio` just before.

| Run | Bare, ms | IOPS of 19,992 | Write p50, s | Write p99, s | Handoff p99, s | Nodes' CPU, s | Written, MiB | Peak disk, MiB | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| once 1 | 0.82 | 19,209 | 0.34 | 22.1 | 1.38 | 205 | 37,449 | 41,446 | 0 |
| once 2 | 0.95 | 20,789 | 0.25 | 21.2 | 1.27 | 217 | 39,231 | 42,708 | 0 |
| once 3 | 1.11 | 19,794 | 0.34 | 20.1 | 1.91 | 213 | 36,817 | 44,453 | 0 |
| back 1 | 0.98 | 13,966 | 3.03 | 57.4 | 2.63 | 164 | 28,531 | 36,660 | 149 |
| back 2 | 0.82 | 14,341 | 1.58 | 54.8 | 1.96 | 163 | 29,448 | 35,100 | 10 |
| back 3 | 1.35 | 14,907 | 1.56 | 57.7 | 2.45 | 172 | 31,444 | 36,444 | 40 |

Neither side carried the load on that machine, so the table says only which saturates later. We did not keep the text of the violations. We
suspect the bound of 10 s on a request.

One store alone, in memory, where the counts mean more than the times:

| In the last 30 s | Write once | Write back |
| --- | --- | --- |
| Blocks written for each one appended: journal + moved + zeroed | 1.26 + 0.53 + 0.13 | 1.27 + 0.48 + 0 |
| CPU | 26.4% | 26.5% |
| Disk for 1,853 MiB of live data | 3,312 MiB | at most 2,501 MiB |
| Restart | 159 ms | 200 ms |
| With a million extents (1 TiB): memory, three runs | 96, 95, 96 MiB | 95, 97, 99 MiB |
| The same: restart | 490, 424, 533 ms | 343, 379, 409 ms |
| The same: time to fill | 23, 20, 24 s | 50, 39, 35 s |

**Checkpoints** could be a copy-on-write tree, a file written from a frozen copy, or images of small parts of the tables, logged among the other
changes. We took the last. Nothing is frozen, and there is one write path and one recovery path.

## Decision

Write once. It served 38% more of the drain, and broke no promise.

- **A frame** is one header block of changes, and then their payloads. A fixed header tells a payload's place at once, which matters because an entry
  may be applied before this replica has flushed it. The price is 4 KiB a commit: the log was 1.15 to 1.28 times the data.
- **Changes to the map are deltas,** and the higher version wins. So neither applying nor replay reads a page.
- Four things must not be taken for each other:

| | How it is told |
| --- | --- |
| A torn last commit | Nothing later says that it was flushed. Its payload's checksum decides. |
| Damage before the end | Each header says how far the journal was flushed. Replay searches the rest of the segment and the next for one that speaks for the missing frame. It keeps the prefix, and reports `cut_short`: an old disk. |
| Leftovers of an earlier run | Each opening raises a run number in the superblock, and records where the journal ended. |
| A tenant's data | Headers carry a random salt that never leaves the disk. |

The slope at 00be67e, for one shard, extrapolated to 9 GB of memory and a restart of 12 to 26 s for 100 TB:

| Extents, in millions | 0.25 | 1 | 2 | 4 |
| --- | --- | --- | --- | --- |
| Memory, MiB | 29 | 91 | 176 | 369 |
| Replayed, MiB | 61 | 91 | 100 | 478 |
| Restart, s | 0.34 | 0.51 | 0.85 | 2 |

## What went wrong

- **The trial was no verdict on write-back,** though we took it for one. It logged large writes, had a short log, and wrote into holes. And the drain is a young, roomy data
  set. At 80% full the pure log wrote 7.5 bytes and read 12.9 for each one stored.
- We guessed that write-back would copy nearly every block. The log absorbed half of them, and it wrote *fewer* blocks than the cleaner. It lost on operations.
- A patch was to carry only the blocks whose version lies in the receiver's gaps. A block written in a gap and again afterwards would have been left stale, and taken for
  sound. So a patch also carries every block whose version lies past the gaps.
- Of eight faults that we planted, the model test caught six. The other two needed one operation to be very slow, and got tests of their own.
