# The baseline

**Status:** a record of the first working version. [Performance](../docs/PERFORMANCE.md) has today's figures.

## Problem

A speed means nothing on [a disk that drifts](the-write-cache.md), except as a ratio to a fixed commit that is run in turns.

## Options

The earliest commit that works, against the first that was tuned (837f932).
The whole of `drain.toml` (19,992 IOPS offered), in turns, on a separate, otherwise idle machine of
32 cores and one disk. Four seconds of `bare-flush.fio` came before each run. Every run is here.

| | baseline 1 | baseline 2 | baseline 3 | 837f932 1 | 837f932 2 | 837f932 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Bare disk: IOPS | 12,014 | 12,015 | 12,016 | 12,011 | 12,014 | 12,011 |
| Bare disk: p99, ms | 1.14 | 0.91 | 2.87 | 1.35 | 0.65 | 0.84 |
| CPUs waited for the host, s | 111.5 | 1.7 | 1.7 | 6.8 | 1.6 | 1.5 |
| Achieved IOPS | 18,441 | 18,283 | 19,923 | 20,184 | 21,503 | 19,480 |
| Write p50, ms | 39 | 82 | 47 | 438 | 73 | 268 |
| **Write p99, s** | **20.0** | **14.5** | **19.3** | **25.2** | **17.5** | **23.9** |
| Write p99.9, s | 22.3 | 15.7 | 19.8 | 27.4 | 18.9 | 25.5 |
| Worst class (database) p99, s | 20.7 | 15.2 | 19.6 | 26.1 | 18.2 | 24.6 |
| Read p99, s | 20.2 | 14.6 | 19.3 | 25.4 | 17.7 | 24.1 |
| Handoff p99, s | 1.75 | 1.71 | 0.89 | 1.51 | 1.20 | 1.03 |
| Longest stall, s | 22.4 | 15.9 | 19.9 | 27.9 | 19.1 | 26.0 |
| Calm seconds, of 60 | 25 | 21 | 21 | 8 | 20 | 11 |
| Their write p99, ms | 7.9-64 | 6.5-16 | 6.3-22 | 5.7-7.9 | 3.2-8.3 | 5.0-9.6 |
| Target changes | 0 | 0 | 0 | 0 | 0 | 0 |
| Errors | 0 | 45 | 0 | 0 | 0 | 0 |
| Violations | 0 | 0 | 0 | 0 | **1** | 0 |
| IOPS per busy core | 2,585 | 2,822 | 3,032 | 3,397 | 3,371 | 3,513 |
| Written, MiB | 44,782 | 42,413 | 47,848 | 37,486 | 40,606 | 37,692 |
| Peak disk, MiB | 36,675 | 36,702 | 37,593 | 42,786 | 41,720 | 41,401 |
| Driver's lateness p99, ms | 1.6 | 1.1 | 1.0 | 1.4 | 0.6 | 0.9 |

A calm second has a write p99 under 70 ms. Achieved IOPS can exceed the offer when a backlog from
the warm-up is served later. The violation is of P4: a 64 KiB write stalled for 10.0 s with a
majority in reach.

## Decision

The baseline is e54a8c8 (tag `baseline`), the first commit whose system ran `drain.toml` from start
to finish with no violation. That run shared a machine with builds, at a load average of 85, so it
says little about speed: 16,920 of 19,992 IOPS, write p50 173 ms and p99 41.6 s, handoff p99 761 ms,
6 target changes and 22 errors.

## What went wrong

The tuned commit's median p99 was worse than the baseline's: 23.9 s against 19.3 s. Four seconds of the bare test before each run never showed the disk's slow spells, which made both. By 3f9e49f the median had fallen
from 16.2 s to 1.4 s, in turns, but IOPS per busy core had fallen too, from 3,165 to 2,434.
