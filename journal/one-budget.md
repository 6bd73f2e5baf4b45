# One budget for a store's background work

**Status:** current. Its gain in the write p99 has not been measured by itself on a quiet machine.

## Problem

Checkpoints met 2.5% of writes, and 16 to 36% of those beyond the p99. Each task had a step size of its own, and some steps had none: the check that a segment is empty, three sorts of a batch, 32 pages of a fold, and the freeing of a deleted volume.
Every turn also looked at every task, and at the pool, whether or not there was work.

## Decision

- **One [budget](../crates/store/src/engine/budget.rs)** pays for all of those, in counted steps. A turn gets a small slice, or as much as its writes will cost later, and more as writes come near to waiting.
- **A checkpoint** rides on other commits, in pieces as small as the log's room allows.
- **Write-back's writes** follow the log's growth while commits are awaited, at half its pace at first, and catch up in the lulls.
- **The log is zeroed once.** Slabs that it had freed were being zeroed again.
- **A turn with only reads and overwrites just commits.** The rest is looked at every 2 ms. Commits are cut from aligned chunks, and a small frame allocates nothing.

## Numbers

| | Before | After |
| --- | --- | --- |
| The first four, at a fifth of the peak on 8 cores: write p99, ms | 7.0, 8.0 | 10.1, 7.6 |
| CPU for a request, µs | 302, 307 | 305, 296 |

That shows no gain. Those cores were shared by nodes, hosts and the load, and `fallocate` still took a CPU for a slab at a time.
With [the fast sums](fast-sums.md), and before the last change, the store's own functions took 3.5% of the busy time. That bounds what a shorter path can gain.

## What was left

**Small writes still wait for the direct writes in their commit.** A store's flushed position is a prefix of its log. To let them pass, a large write's units must be written first and its record after, which makes it half as slow again.
Over 4% of the drain's writes are large, so they would then set the p99 themselves. That is reasoned, not measured. [They now wait less.](early-direct-writes.md)

## What went wrong

- The costs are rough. On an overloaded machine a tenth of write-back's turns for choosing survivors took over 1 ms.
- Slower write-back showed that a log which lacked stock for frames that it had already taken did not count as short of slabs. It waited a second.
- It also made a node count as full for a moment, while a drive refused the homes of most of its log.
- With the cache trimmed only every 2 ms, a store with no cache served reads from it.
