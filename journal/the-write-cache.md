# The benchmark's disk, and why nothing is tuned to it

**Status:** current. [The cold log](cold-log.md) sharpens this model, and is the one concession to it.

## Problem

`drain.toml` puts six nodes on one virtual disk. It offers 43,000 replica writes and 505 MB a second, over 12 shards. The drain's write p99 ran from 3 ms to 20 s with the same
code, and we blamed the disk long before we tested it alone.

Before any code was written, fio gave (direct I/O, ext4, a few seconds each):

| Pattern | Result |
| --- | --- |
| `bare-flush.fio`: 12 journals, 1,000 flushes a second each | p50 0.37 ms, p99 0.92 ms |
| The same through io_uring | p50 0.23 ms, p99 0.62 ms |
| Like the first, into space never written before (allocated, or sparse) | p50 1.06 ms, p99 2.1 to 2.5 ms |
| 12 journals flat out, one flush in flight each | 31,000 flushes a second, p99 0.76 ms |
| 12 journals at 30,000 a second, up to four in flight each | p99 2.8 ms |
| Random 4 KiB writes, no flush | 111,000 a second |
| One 1 MiB flushed write | 0.36 ms; 2.7 GB/s at best |

Those runs were too short. Twelve jobs of 60 KiB durable writes, offering 700 MiB/s for 30 to 50 s:

| Written over | Served, MiB/s | p99, ms |
| --- | --- | --- |
| The same 3 GB | 707 | 1.6 |
| The same 8 GB | 696 | 4.2 |
| The same 20 GB | 491: spells of 800 to 900, and spells of 260 to 330 | 6.5 |
| New space | 487, since each write takes 1.3 ms | 2.9 |

One thread of large direct writes:

| Trial | Result |
| --- | --- |
| New space, as fast as it goes | 3 GB/s for **13 GB** (12.9 or 13.0, five times out of five), and then 340 MiB/s |
| New space at only 500 MiB/s | The same wall, after 25 s. So nothing drains meanwhile |
| At the wall, discard 4 GB | Exactly 4.1 GB more go at full speed |
| 40 GB, discarding all but the last 2 | No wall at all, at 2.4 GB/s |
| At the wall, new space at 250 MiB/s | A write of 256 KiB takes 0.75 ms, where it took 0.2 |
| Waiting | The spell ends abruptly, 4 to 30 s later, and there is room for 13 GB again |

So the device takes **13 GB of distinct space between two write-backs,** which come 35 to 45 s apart. The drain's fill is 16 GB, and always meets that wall.
Its speed also drifts by two to one. A block trace of the drain showed it 95% busy:

| Request | Each second | Share of the device's time | Service time, mean / p99 |
| --- | --- | --- | --- |
| Journal, cold and zero writes | 7,800 | 44% | 17 to 97 µs / 0.3 to 1.4 ms |
| Reads | 8,200 | 26% | 31 µs / 0.6 ms |
| Flushes | 2,700 | 15% | 54 µs / 0.9 ms |
| Inode writes, for the mtime | 3,000 | 10% | 34 µs / 0.7 ms |

## Options

A throwaway program gave the disk the drain's replica writes, straight after a fill:

| Layout | p99 while the disk is fast, ms | While it is slow |
| --- | --- | --- |
| A log into new space, with no cleaner | 5.0 to 5.7 | 1 to 7 s |
| A log round 12 GB, and a cleaner (Baton until now) | 2.7 to 3.1, and 5 to 6 on its first lap | 2 to 3.5 s |
| Each write into a hole of its own size, and no cleaner | never kept up | 43 to 86 MiB/s; 9 s |
| A ring of 6 GB, with 250 MB/s of survivors read back and moved | 2.9 to 4.4 | 0.1 to 0.2 s; 2.8 s on its first lap |
| A ring of 1.5 GB, with 350 MB/s moved | 2.5 to 3.2 | 0.04 to 0.2 s |
| That ring and nothing else: the floor | 2.0 to 2.6 | 0.03 to 0.2 s; 1.1 s on its first lap |

Beside the commits, 16,000 reads a second of 8 KiB took the p99 from 2.0 to 3.1 ms. 2,000 of 256 KiB, four times the bytes, took it to 2.1.

The drain overwrites 6.9 GB of distinct blocks in 35 s, which is the least that any layout can touch. Of about thirty policies for a pure log:

| Policy (simulated) | Touched in 35 s, GB | Moved, MiB/s |
| --- | --- | --- |
| A ring of 16 segments a shard | 13.1 | 262 |
| A ring of 24; of 40 | 13.1; 14.4 | 215; 156 |
| A ring of 6 | 13.9 | 354 |
| Recent cold segments are cleaned too, once 30% dead | 12.4 | 561 |
| Large writes in a journal of their own | 12.9 | 247 |
| Survivors sorted by how hot their extent is, and the hot ones cleaned again | 11.4 | 322 |
| The same, by how long the block's predecessor lived | 11.4 | 352 |

## Decision

Design for NVMe drives, and steer by device bytes and operations for each request. Run each figure both on disk and in memory, in turns with the commit that it is compared with.

## What went wrong

- From the first table we concluded that commits must go to space written before, and that data must be written once. [Both](cleaner.md) [were](pure-log.md) undone.
- We expected filling holes to win, since it dirties least. It was by far the worst: a small write dirties a much larger piece of the cache.
- Discards looked like the answer. But discarding a dirty segment saves no more than writing it again.
- A goal of 2.5 times the bare p99 stood for four rounds of tuning. A program that does nothing but the drain's I/O already has 2.0 to 2.6 ms.
- Buffers on small pages make this disk ten times slower, since each page takes one of its 256 descriptors. Nodes [use huge pages](node-memory.md).
