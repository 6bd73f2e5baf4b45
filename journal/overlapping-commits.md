# One commit in flight, or several

**Status:** current. The real runs were made on a busy machine, and should be repeated on a quiet one.

## Problem

A shard has one commit in flight. A write that just misses it waits for that one, and then for its own.

## Options

| Option | Commit |
| --- | --- |
| One in flight | 517e395 |
| Up to four, which overlap | 976039b, removed by dd75a7c |

Overlapping commits retire in the order in which they began, and nothing counts as flushed or is attested until then. So one that is durable behind a
torn one is void, and was never acknowledged. If a commit takes a detour, those behind it are written again. The variant has a test for each of those
two cases, and passes the store's other tests, power losses included. The simulator's faults were not run on it.

**On real processes,** with the short drain of [the other comparison](third-copies.md). Each figure is one run.

| | One | Up to four |
| --- | --- | --- |
| The drain on a disk: write p50 / p99, ms | 3.8 / 16.0 | 5.9 / 19.8 |
| The same, while the machine was overloaded | 27 / 509 | 32 / 950 |
| Flushes for each write, in those two runs | 0.68, 0.22 | 1.07, 0.32 |
| The drain in memory: write p50, ms | 1.25, 0.95 | 0.85, 1.11 |
| Write p99, ms | 12.1, 11.3 | 12.1, 11.6 |
| IOPS per busy core | 2,463, 2,214 | 2,231, 2,312 |
| `journals.toml`, overloaded: flushes for each write, in memory; on a disk | 0.46; 0.10 | 0.48; 0.24 |
| IOPS served there, of 12,000 | 11,712; 9,359 | 11,786; 9,406 |
| `aged.toml` at a quarter of its size, in memory: write p50 / p99, ms | 0.82 / 9.8 | 0.87 / 9.8 |
| Flushes for each write; IOPS per busy core | 2.35; 1,760 | 2.50; 1,750 |

**In the simulator,** whose drives do any number of operations side by side, which is the best case for overlapping:

| | One | Up to four |
| --- | --- | --- |
| 1,000 writes a second: p50 / p99, ms | 0.97 / 2.66 | 0.92 / 2.97 |
| Commits for each write | 2.14 | 2.67 |
| 7,000 a second: p50 / p99, ms | 1.12 / 4.20 | 1.08 / 4.91 |
| Commits for each write | 1.15 | 1.94 |

## Decision

One in flight. Even at its best, overlapping takes 5% off the median and adds 12 to 17% to the p99: a write must wait for every commit before its own,
and more commits are more chances to meet a slow one. On a shared disk it makes half as many flushes again, which then queue for each other.

## What went wrong

We expected a gain at the tail, and had counted only the wait that overlapping removes. We have not tried a drive of its own with a fast flush, but there
the wait for the commit in flight is short too.
