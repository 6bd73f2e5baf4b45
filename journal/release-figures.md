# The figures of 0.2.0

## Status

True of 0.2.0. [Performance](../docs/PERFORMANCE.md) has today's figures.

## Problem

[The earlier figures](earlier-figures.md) came from dozens of commits, mostly on busy machines, so no two of its tables could be compared.

## Options

Measuring all of those again would take hours. We had three quarters of an hour on a quiet machine after the last change to the code.

## Decision

Measure the main job in turns with 0.1.0 (d2047c4) and the first version (e54a8c8), and spend what is left on other workloads. All of 0.2.0's runs are of 5148fe5b.
Each version is its own `cargo build --release`, so only 0.2.0 is [guided by a profile](guided-build.md), and each is driven by its own `baton bench`, on today's workload files.

Here is every run, in order. Those from `peak` × 0.1 on had a second machine of the same kind. The floor ran on the first, after each round's `peak`. Times are in ms. *Stolen* is the CPU time that the hypervisor gave to other tenants during the run, set-up included.

| Build | Workload | IOPS | Write p50 | p99 | p99.9 | Read p99 | Longest stall | IOPS per core | Target changes | Violations | Errors | Exit code | Stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | `drain` | 19,992 | 0.95 | 7.1 | 12.2 | 7.5 | 33 | 1,842 | 0 | 0 | 0 | 0 | 13 |
| 0.2.0 | `drain` | 19,991 | 0.59 | 1.9 | 4.7 | 1.9 | 29 | 2,840 | 0 | 0 | 0 | 0 | 1 |
| 0.1.0 | `peak` | 59,816 | 2.5 | 53 | 281 | 50 | 313 | 3,231 | 0 | 0 | 0 | 0 | 1 |
| 0.2.0 | `peak` | 59,834 | 1.6 | 3.0 | 5.1 | 2.8 | 25 | 4,393 | 0 | 0 | 0 | 0 | 1 |
| 0.1.0 | `peak-faults` | 39,866 | 1.4 | 11.6 | 156 | 11.0 | 298 | 2,617 | 2,239 | 0 | 0 | 0 | 4 |
| 0.2.0 | `peak-faults` | 39,869 | 1.3 | 2.8 | 16.9 | 2.7 | 151 | 3,821 | 2,255 | 0 | 0 | 0 | 1 |
| First version | `peak-faults` | 39,869 | 1.1 | 4.9 | 255 | 5.2 | 408 | 2,586 | 2,266 | 0 | 0 | 0 | 5 |
| 0.2.0 | `drain` | 19,991 | 0.60 | 1.5 | 2.9 | 1.2 | 17 | 2,903 | 0 | 0 | 0 | 0 | 1 |
| 0.1.0 | `drain` | 19,992 | 0.82 | 3.1 | 5.4 | 3.3 | 23 | 1,996 | 0 | 0 | 0 | 0 | 1 |
| 0.2.0 | `peak` | 59,833 | 1.6 | 2.7 | 4.1 | 2.5 | 30 | 4,575 | 0 | 0 | 0 | 0 | 0 |
| 0.1.0 | `peak` | 57,213 | 10.8 | 4,985 | 5,546 | 5,026 | 7,131 | 3,220 | 0 | 0 | 0 | 0 | 186 |
| 0.2.0 | `peak-faults` | 39,870 | 2.2 | 7.6 | 33 | 7.6 | 154 | 3,390 | 2,231 | 0 | 0 | 0 | 315 |
| 0.1.0 | `peak-faults` | 39,871 | 7.4 | 157 | 540 | 156 | 1,358 | 2,739 | 2,238 | 0 | 0 | 0 | 546 |
| First version | `peak-faults` | 39,871 | 3.4 | 13.9 | 314 | 13.7 | 475 | 2,817 | 2,199 | 0 | 0 | 0 | 425 |
| 0.1.0 | `drain` | 19,989 | 1.6 | 7.0 | 11.7 | 7.0 | 38 | 1,864 | 0 | 0 | 0 | 0 | 268 |
| 0.2.0 | `drain` | 19,992 | 0.84 | 3.4 | 5.7 | 3.3 | 22 | 2,584 | 0 | 0 | 0 | 0 | 131 |
| 0.1.0 | `peak` | 58,909 | 9.2 | 4,112 | 4,887 | 4,264 | 6,263 | 3,250 | 0 | 0 | 0 | 0 | 243 |
| 0.2.0 | `peak` | 59,835 | 3.9 | 14.6 | 27 | 14.7 | 68 | 4,002 | 0 | 0 | 0 | 0 | 295 |
| 0.1.0 | `peak-faults` | 39,865 | 2.8 | 19.0 | 181 | 17.7 | 393 | 2,573 | 2,222 | 0 | 0 | 0 | 271 |
| 0.2.0 | `peak-faults` | 39,870 | 1.1 | 2.6 | 17.3 | 2.4 | 137 | 4,070 | 2,231 | 0 | 0 | 0 | 3 |
| First version | `peak-faults` | 39,869 | 0.95 | 4.2 | 261 | 4.4 | 421 | 2,685 | 2,249 | 0 | 0 | 0 | 1 |
| 0.2.0 | `peak` × 0.1 | 5,991 | 0.57 | 2.2 | 6.0 | 2.0 | 12 | 1,980 | 0 | 0 | 0 | 0 | 1 |
| 0.2.0 | `peak` × 0.5 | 29,906 | 0.98 | 6.1 | 11.2 | 6.0 | 37 | 2,728 | 0 | 0 | 0 | 0 | 1 |
| 0.2.0 | `peak` × 1.33 | 78,656 | 5.1 | 2,626 | 3,052 | 2,640 | 3,115 | 4,297 | 0 | 0 | 0 | 0 | 5 |
| 0.2.0 | `peak` × 1.67 | 95,464 | 3.0 | 3,666 | 4,891 | 3,824 | 4,956 | 4,943 | 0 | 0 | 0 | 0 | 5 |
| 0.2.0 | `peak-wide` | 89,732 | 2.0 | 6.0 | 9.5 | 5.9 | 44 | 4,524 | 0 | 0 | 0 | 0 | 10 |
| 0.2.0 | `noisy` | 129,856 | 1.6 | 6,185 | 6,488 | 5.0 | 6,513 | 8,045 | 0 | 0 | 0 | 0 | 2 |
| 0.1.0 | `drain` on disk | 19,055 | 27 | 9,069 | 10,625 | 9,126 | 10,838 | 2,332 | 0 | 0 | 0 | 0 | 3 |
| 0.2.0 | `drain` on disk | 19,959 | 12.8 | 2,499 | 4,219 | 2,470 | 4,547 | 3,095 | 0 | 0 | 0 | 0 | 1 |
| 0.2.0 | `drain` on disk | 19,957 | 24 | 13,582 | 17,351 | 13,730 | 17,875 | 3,348 | 0 | 0 | 0 | 0 | 2 |
| 0.1.0 | `drain` on disk | 19,346 | 31 | 5,927 | 7,041 | 5,923 | 9,232 | 2,357 | 0 | 0 | 0 | 0 | 3 |
| 0.1.0 | `drain` on disk | 19,979 | 25 | 7,438 | 9,150 | 7,639 | 9,642 | 2,359 | 0 | 0 | 0 | 0 | 3 |
| 0.2.0 | `drain` on disk | 19,905 | 7.5 | 4,428 | 5,202 | 4,424 | 6,148 | 3,057 | 0 | 0 | 0 | 0 | 3 |
| 0.2.0 | `zombies` | 20,007 | 0.59 | 1.4 | 3.0 | 1.2 | 17 | 2,959 | 0 | 0 | 0 | 0 | 1 |

### The floor

The floor is a ruler that was written apart from Baton. It has a process for each of 60 agents and 12 shards, joined by TCP on loopback. Every hop is sealed with AES-128-GCM, each replica checks each block's CRC-32C,
and a flush is a copy into a log in memory. A write is answered after two of three flushes, and a read after one follower has confirmed.
The load is open loop, Poisson and skewed: 75% writes, of 4, 8 and 16 KiB. Four generators have a core each, and are not counted. Each run is twenty slices of 100 ms.

It is kinder than `peak.toml`, which also has writes of 64 and 256 KiB, bursts and migrations, and lasts twelve times as long.

| Offered | Served | Write p50 | p99 | CPU for a request, µs | Lost | Stolen, s |
| --- | --- | --- | --- | --- | --- | --- |
| 6,000 | 6,042 | 0.26 | 0.55 | 208 | 0 | 0 |
| 30,000 | 30,084 | 0.30 | 0.62 | 180 | 0 | 0 |
| 60,000 | 60,190 | 0.31 | 0.64 | 153 | 0 | 0 |
| 80,000 | 80,174 | 0.31 | 0.61 | 142 | 0 | 0 |
| 100,000 | 100,270 | 0.33 | 0.60 | 135 | 0 | 0 |
| 6,000 | 5,960 | 0.35 | 0.69 | 267 | 0 | 0 |
| 30,000 | 29,947 | 0.43 | 2.4 | 219 | 0 | 4 |
| 60,000 | 59,986 | 1.1 | 5.1 | 183 | 0 | 17 |
| 80,000 | 79,967 | 1.4 | 6.7 | 155 | 0 | 19 |
| 100,000 | 99,824 | 1.5 | 6.9 | 134 | 0 | 18 |
| 6,000 | 6,021 | 0.34 | 0.65 | 261 | 0 | 0 |
| 30,000 | 29,886 | 0.39 | 1.5 | 212 | 0 | 2 |
| 60,000 | 59,793 | 0.62 | 3.4 | 177 | 0 | 10 |
| 80,000 | 79,914 | 1.4 | 8.8 | 154 | 0 | 19 |
| 100,000 | 100,098 | 1.4 | 6.8 | 132 | 0 | 18 |

### Ceph

Three rounds in turns, by [the usual method](ceph-comparison.md), under `taskset` on eight cores of another machine. The test suite ran on its other cores and the same disk. Vitastor was not installed, and was not run.

| | Baton | Ceph by NBD | Ceph by librbd |
| --- | --- | --- | --- |
| 4 KiB write at depth 1, p50 µs | 1,073; 676; 823 | 2,408; 4,080; 3,359 | 2,605; 2,114; 3,162 |
| 4 KiB read at depth 1, p50 µs | 412; 659; 338 | 700; 1,028; 864 | 700; 518; 831 |
| 4 KiB writes at depth 32, IOPS | 50,301; 20,092; 37,649 | 2,986; 3,379; 3,306 | 4,550; 4,410; 4,878 |
| The same per busy core | 10,913; 12,203; 9,252 | 473; 515; 514 | 684; 672; 702 |
| 4 KiB reads at depth 32, IOPS | 109,356; 109,313; 103,919 | 16,246; 19,337; 20,270 | 36,596; 35,748; 35,707 |
| The same per busy core | 18,804; 24,050; 18,708 | 2,390; 2,773; 2,786 | 4,985; 4,768; 4,778 |
| 1 MiB writes, MiB/s | 625; 755; 661 | 301; 383; 439 | 418; 388; 465 |

## What went wrong

- **Neighbours took the CPUs for a third of the first machine's runs,** and not evenly. 0.1.0 met that in two runs each of `peak` and `peak-faults`, and 0.2.0 in one, so the medians' ratios flatter 0.2.0.
  The quiet first round's ratios of the p99 are 0.06 and 0.24. With about as much stolen from both, `peak` had 14.6 ms against 4.1 s.
- **The floor's second and third rounds met it too,** which put its median p99 above Baton's at 60,000 IOPS. So the plots' lines join the best runs, and not the medians.
- **The sweep's p99 at 30,000 IOPS is twice the first machine's at 60,000.** We don't know why. The second machine had no run at 60,000 to compare.
- **The first version beats 0.1.0's p99** in `peak-faults`, and its nodes take under half of 0.2.0's memory (415 MiB against about 1,050).
- **On disk,** 0.2.0's median p99 is the better, at 4.4 s against 7.4, and its worst run is the worst of all. Three pairs don't settle that.
- **The time ran out** before `node-crash`, `rack-silent`, `storm`, and the ten runs each of `peak` and `peak-wide` that the goal of no collapse asks for.
