# A message prefetches its volume's state

**Status:** current.

## Problem

At the peak a shard spends 85 µs of a request in user space, and 20 of those on its bytes: copies, AES and sums. The hottest instructions of the rest are loads.
Of the time that it took to unpack a row of the map, 88% was two cache misses. A write follows about 25 pointers on each replica, one after the other.

## Options

| Option | What it gave |
| --- | --- |
| Rows that are unpacked lazily, or a short path for overwrites | Not built. The misses would stay |
| **Prefetch each whole structure, and follow several chains of pointers at once** | Nodes' CPU −2.4, −1.5, −0.7, −2.4%; agents' −2.3, −2.9, −0.1, −3.5% |

That is one binary with a switch, side by side in memory, at a quarter of the drain on eight cores of a busy machine.

Write-back walks extents that are as cold. The first column is one profile each of a quarter of the peak. The second is 4 KiB writes at depth 128, twice in turns.

| Write-back prefetches | Its CPU for a request, µs | One volume, thousands of writes a second |
| --- | --- | --- |
| Nothing | 15.0 | 54, 58 |
| **The next three extents** | About 12, from the parts of the other two profiles | 67, 63 |
| Those, and the next block's data | 10.7, in a run where other work was 6% quicker too | 58, 55 |

**One volume still misses 100,000.** Its target's thread is full: 31% is the kernel, 18% write-back, 18% the protocol and the map, and 16% TLS and encoding.
The message's prefetch and [the stacks of blocks](one-huge-page.md) together had taken it from 52 to 62 thousand, in one pair. Runs of one build differ by as much.

## Decision

[A shard](../crates/core/src/shard/prefetch.rs) prefetches the replica, the store's volume, and the map's row and delta, both for the new write and for the one that it will apply next.
Write-back prefetches extents, and no data. An agent prefetches the client and the disk, and an endpoint the connection. It is done only on x86-64, since stable Rust has no such instruction elsewhere.

## What went wrong

The tail is long. The 110 hottest instructions had only 20 of those 65 µs.
