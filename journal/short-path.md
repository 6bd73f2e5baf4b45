# The short path of a request

**Status:** current. **The aim of 100,000 writes a second on one volume is missed.**

## Problem

Our own code was thought to be most of the gap to the bare message pattern. After every event a replica judged its followers, its members and its election anew,
and every turn asked nine kinds of background work whether they were due.

A profile of 5,000 IOPS on three nodes, in memory, has these as the largest parts of a request's 386 µs:

| The nodes' kernels | io_uring's threads | Sums | The store | TLS | Allocator, copies and the standard library | **`core`** | **`raft`** | Hosts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 89 | 26 | 27 | 25 | 12 | 36 | **15** | **4** | 102 |

So the protocol's code could give 5% at most. With warm caches, on one busy volume, it takes 2 µs: the rest is cache misses on a replica that a freshly woken thread touches.

## Options

| Change | What it gave |
| --- | --- |
| Appends and acknowledgements [make no message of the library's](../crates/core/src/replication/group/stream.rs), and judgements run on their inputs or a timer | `raft` fell from 4.1 to 1.7 µs. With `core`, it fell from 0.78 of the store's time in the same profile to 0.58, which is about 1.3% of a request. Copies were deferred in the second profile |
| [One comparison](../crates/core/src/agenda.rs) skips a turn's chores | Too little to measure by itself |
| The store finds a volume by its hash, and a delta from where it should lie | Not shown. One volume took 60,400 writes a second before, and 52,500 to 76,600 in eight runs after, on a busy machine |
| [Deferred copies](deferred-copies.md) | 6 to 8% |
| A Raft of our own | Not built. It could save about 3 µs more, and every promise rests on the library's part |
| No wake-up for a target's own flush | Not built. The kernel wakes the thread to post a completion, unless the ring has only one thread, and shards move between threads |

## Decision

Keep the library, and take its messages off the path. It still decides epochs, conflicts and what is committed.

One volume went from 39,600 to between 52,500 and 76,600 random writes of 4 KiB a second at depth 128, mostly by [the store's](log-with-homes.md) quicker sums. At best its three shards are each
busy for all of the 13 µs that a write has. The protocol takes 0.4 of those, the store's map and write-back 3 or 4, and the kernel 5, spinning included.

## What went wrong

We expected the flat profile to hide a large gain in `core`. Two profiles of the same code differ by a third with the machine's load, since an idler machine sleeps more often,
so each figure here is from runs side by side, or is a ratio within one profile.
