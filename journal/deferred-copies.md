# A small write's third copy waits for company

**Status:** current. It replaces [three copies at once](third-copies.md).

## Problem

Of a request's 386 µs, the nodes' kernels and io_uring's threads took 115: sends, wake-ups and flushes. The protocol's own code took 19.
A write had five messages from nodes and three flushes, where a majority needs three and two.

## Options

| Option | Commit |
| --- | --- |
| All three at once | 102e070, the last that did so |
| A fixed second follower, and a fixed limit of 1 ms | 4cef888; it saved nothing |
| **The second follower is chosen for each write, and each path has its own limit** | 41bc318 |

The second follower is the one whose path has an append in this turn, or else the most copies waiting. So a busy volume alternates, and each append carries
the write before it too. That needs no other volume on the path, so it should hold in a large cluster, which we have not run.
Each path tracks the p95 of its round trips. A write that is not committed by then gets its third copy at once.
Nothing is deferred beside a path whose p95 exceeds 2 ms, or on one that has been unused for 20 ms.

One binary with the change switched off and on, in memory, on eight cores of a busy machine. The cluster has three nodes of one shard.

| | At once | Deferred | With no limit, or one of 10 ms |
| --- | --- | --- | --- |
| 5,000 IOPS, side by side: CPU for a request, µs | 441, 437, 429 | | 429, 408, 401 |
| Write p50, µs | 1,866, 985, 913 | | 2,015, 1,033, 982 |
| Write p99, ms | 20.0, 11.4, 9.9 | | 18.0, 8.4, 13.2 |
| 10,000 IOPS, in turns: CPU | 330, 352, 347 | 341, 327, 314 | 330, 318, 314 |
| Write p50 | 1,458, 1,110, 1,504 | 1,328, 858, 698 | 1,531, 744, 680 |
| Write p99 | 21.3, 10.4, 12.3 | 12.3, 8.1, 7.1 | 16.0, 7.5, 7.1 |

On 32 quiet cores, in memory, with a release build. Each run lasted 12 s, and there are only two of each side.

| The drain | At once | Deferred |
| --- | --- | --- |
| The nodes' CPU for a request, µs | 339, 321 | 286, 297 |
| IOPS for each busy core | 2,061, 2,196 | 2,366, 2,255 |
| Write p50, µs | 758, 686 | 746, 802 |
| Write p99, µs | 1,667, 1,518 | 1,625, 1,754 |

At the peak, one run with a limit of 10 ms was no different from those with 2. Nothing was compared on a disk.

## Decision

Defer. It saves 6 to 8% of the CPU, hosts included. A write waits for one chosen follower and not for the quicker of two, which costs about 6% of the median and of the p99 where CPU is plentiful.
Where it is short, both get better.
An answered write has only two copies for up to 10 ms, or 50 ms on a shard that falls idle. No promise counted on more.

## What went wrong

- The first try switched itself off whenever a round trip took 1 ms, which on a busy machine was most of the time. We took that for proof that there was nothing to gain.
- We first deferred on quiet paths too. That delayed one small write by 1 ms in a test of late drives, and a long write then took 20 s in place of 9.
  A store tells late drives from busy ones by two commits of unlike sizes, and had depended on that small write coming first. That is T38, which needs no deferred copy. [Turns](turns.md) shortened it, and what is left is [T6](bugs/T6-long-writes-on-slow-drives.md).
