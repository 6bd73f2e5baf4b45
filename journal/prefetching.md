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

## Decision

[A shard](../crates/core/src/shard/prefetch.rs) prefetches the replica, the store's volume, and the map's row and delta, both for the new write and for the one that it will apply next.
An agent prefetches the client and the disk, and an endpoint the connection. It is done only on x86-64, since stable Rust has no such instruction elsewhere.

## What went wrong

The tail is long. The 110 hottest instructions had only 20 of those 65 µs.
