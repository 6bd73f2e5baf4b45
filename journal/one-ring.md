# Sockets through mio, or on one io_uring with the drives

**Status:** current. Sockets stay on mio, and each drive keeps a ring of its own.

## Problem

In the drain the nodes make about ten system calls for each request, and the kernel has over half of their time. One io_uring for a shard's sockets and drives would take one call a turn.

## Options

| Side | Commit |
| --- | --- |
| mio for sockets, and a ring for each drive | 6c9a233, which has the same files as 48a0ae9's parent |
| One ring for each shard, with mio as the fallback | 48a0ae9 |

The ring had every advantage that we know of: multishot receives into provided buffers, `SINGLE_ISSUER` and `DEFER_TASKRUN`, and sends that go with the wait. It has no fixed files or buffers,
but looking up descriptors is under 1% of the profile. Hosts use mio on both sides.

All runs are in memory and in turns, with the seeds 1, 2 and 3, **on a machine that was also busy with builds** (load average 90 to 190 on 32 cores). So the tails are the machine's, and only the CPU compares.
The drain and `aged.toml` had a quarter to a half of their working sets, and 10 and 12 timed seconds. Every run served all of its load, with no violation.

| | mio | One ring |
| --- | --- | --- |
| The drain: nodes' CPU, s | 53.1, 56.1, 53.7 | 54.5, 59.0, 53.5 |
| IOPS for each busy core | 2,285, 2,458, 2,413 | 2,236, 2,358, 2,445 |
| Write p50, ms | 1.1, 1.0, 1.0 | 1.3, 1.0, 1.3 |
| Write p99, ms | 12.8, 11.4, 12.4 | 14.6, 16.8, 15.0 |
| `aged.toml`: nodes' CPU, s | 45.4, 44.4, 51.8 | 49.2, 46.5, 45.2 |
| IOPS for each busy core | 1,713, 1,750, 1,624 | 1,635, 1,710, 1,813 |
| Write p99, ms | 8.8, 11.4, 21.2 | 9.2, 10.5, 28.8 |
| `large-writes.toml`: nodes' CPU, s | 47.0, 44.2, 46.3 | 47.4, 46.8, 49.4 |
| IOPS for each busy core | 470, 499, 481 | 478, 481, 461 |
| Write p99, ms | 33, 22, 26 | 28, 32, 34 |
| The largest node in the drain, MiB | 785 to 791 | 850 to 879 |

## Decision

mio. The ring took more of the nodes' CPU in seven pairs of nine, and needs 500 more lines, much of them unsafe.

Entering the kernel is under 1% of the profile. The time goes in what the calls do, which is to run TCP and [wake the receiver](wake-ups.md). A ring does that just as often.

## What went wrong

We counted system calls, and took them for the cost.
