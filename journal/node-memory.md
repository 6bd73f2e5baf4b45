# A node takes huge pages, and gives no memory back

**Status:** current.

## Problem

The binary's allocator, mimalloc, is built without transparent huge pages, which keeps an idle host agent at 11 MiB instead of 18. Two things showed that a node wants otherwise.

- Failover after a crash starts when the node's sockets close, and Linux first frees its memory, at [about 140 µs for each MiB](redialling.md) of small pages.
- In a profile of 4 KiB writes at 8 × 32, `madvise` took 9% of the nodes' time, half of it
  interrupting other shards, and the page faults that followed took 2%.

## Options

Three nodes of two cores, on a busy machine, so only the counts and the large differences mean much:

| | Page faults under 8 × 32 writes | Resident | SIGKILL to reset |
| --- | --- | --- | --- |
| Default | 10,553 in 7 s | 34 to 38 MiB | 9 to 23 ms |
| Huge pages | 3,634 in 7 s | 55 to 64 MiB | 8 to 16 ms |
| Huge pages, no purging | 2 in 4 s | 74 to 107 MiB | 2.5 to 3.2 ms |

Huge pages for all roles would have cost 600 agents 4 GiB.

## Decision

The last. A node's memory stays at its peak, which its queues bound.

mimalloc reads these settings before `main`, and can't turn huge pages back on afterwards. So `baton node run` sets them in its environment and executes itself again, keeping its pid.
An operator's own values win.

## What went wrong

The store later gained a cache of its log, which fills over the first seconds of small writes. On a virtual machine that hands its free memory back
to the hypervisor, a huge page's first touch took 6.5 ms, on the shard's own thread. In the drain that stalled each shard for 11% of the time, until
its cache was full. It was a quarter of the nodes' CPU time meanwhile.

| | Page faults a second, on 12 shards | The largest node, MiB |
| --- | --- | --- |
| As it was | 192 to 236 | 786 |
| A thread backs the 128 MiB that the allocator will give out next | 87 to 114 | 1,140 to 1,169 |
| **A thread takes the caches' memory once there is the data to fill them** | 0 to 3 | 976 to 1,056 |

The last is [`node/memory.rs`](../crates/node/src/memory.rs). It also moves that work from the first small writes to the fill. We have the counts, but no run on a quiet machine for the p99.
On a busy one it was 11 to 12 ms before, and about 9 afterwards.
