# Flushing: for each shard or for the node, at once or gathered

**Status:** current. The figures are from [the pure log](pure-log.md).

## Problem

Every write waits for a flush, and in the drain twelve shards share one disk. We built three ways.

## Options

| Option | Commit |
| --- | --- |
| Each shard flushes for itself, at once | 5a3c623 |
| A node's shards share one flush | 97ac92f |
| Each shard gathers for 0.8 ms between commits | c484783 |

All figures are from a short drain: `drain.toml` at its full load, with 8 s of warm-up, 15 s
measured, 4 hosts drained in 10 s, and smaller working sets (database 8 MiB, web 1 MiB).

In turns, on a separate, otherwise idle machine, with `bare-flush.fio` before each run (12,010 to
12,014 IOPS). 20,006 IOPS were offered. No run had an error, a violation or a change of target.

| | Shard 1 | Shard 2 | Shard 3 | Shared 1 | Shared 2 | Shared 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Bare disk p99, ms | 0.74 | 0.82 | 0.91 | 0.80 | 0.89 | 0.79 |
| CPUs waited for the host, s | 0.6 | 1.7 | 4.6 | 0.4 | 1.0 | 2.4 |
| The device was slow for about, s | 2 | 16 | 24 | 26 | 0 | 11 |
| Achieved IOPS | 20,004 | 24,825 | 24,338 | 22,753 | 20,004 | 21,478 |
| Write p50, ms | 1.64 | 2.28 | 113 | 121 | 1.93 | 1.96 |
| **Write p99, ms** | **4.00** | **4,895** | **11,239** | **12,640** | **4.54** | **6.56** |
| Write p99.9, ms | 9.68 | 5,538 | 11,928 | 12,968 | 9.93 | 418 |
| Worst class p99, ms | 5.01 | 5,145 | 11,567 | 12,796 | 5.60 | 57.8 |
| Read p99, ms | 2.72 | 4,964 | 11,338 | 12,689 | 2.91 | 5.34 |
| Handoff p99, ms | 8.73 | 29.3 | 292 | 358 | 6.70 | 7.00 |
| Longest stall, ms | 50 | 5,636 | 12,018 | 13,025 | 48 | 505 |
| Calm seconds' write p99, ms | 3.1-5.2 | 4.2-6.1 | 10.4 | none | 3.7-5.4 | 4.1-5.2 |
| IOPS per busy core | 2,551 | 3,351 | 3,979 | 4,051 | 2,263 | 2,365 |
| Written, MiB | 10,675 | 11,425 | 10,903 | 10,783 | 10,543 | 9,756 |
| Peak disk, MiB | 18,569 | 18,721 | 18,876 | 18,994 | 18,555 | 18,666 |
| Driver's lateness p99, ms | 0.26 | 0.93 | 1.32 | 1.12 | 0.31 | 0.31 |

The p99 follows how long the device stayed in its slow state (see [the baseline](baseline.md)),
which struck both options. The shared flush has the far better median, 6.56 ms against 4.9 s, and
also the worst run; three runs each can't tell that from luck. In the one undisturbed run of each, a
flush per shard was a little quicker and cheaper. A single pair on the noisy development machine
(10 to 15% of its CPU time stolen) leaned the other way: write p50/p99 of 7.0/30.0 ms shared, then
7.5/38.2 ms per shard.

Sharing has little to gain, because the kernel already merges concurrent flushes: in a block trace,
about 7,700 writes a second became 2,700 flushes of the device. It does avoid one cost. This ext4
has no journal, so a commit also writes the inode once a jiffy, 3,000 times a second.

## At once, or gathered

We have only one pair of runs, on the noisy machine: write p50/p99 of 3.45/14.3 ms at once, then
4.67/18.1 ms gathering. It was not repeated on the idle machine.

## Decision

Each shard flushes for itself, at once. The shared flush goes through another file than the one
written, which POSIX doesn't promise to work and which is unsafe for unallocated space, so it had to
win clearly, and it didn't. Gathering was slower in the one comparison that we made.

We also tried spinning for 300 µs before a shard sleeps (one pair, on the noisy machine). 5.55/18.6 ms
became 5.0/15.8 ms, at 9.9 cores in place of 6.5. Rejected.

## What went wrong

The comparison could not have told the options apart: [the disk's spells](the-write-cache.md), which we did not yet understand, moved the p99 by a factor of a thousand.
