# Three copies at once, or two and the third gathered

**Status:** replaced by [deferred copies](deferred-copies.md).

## Problem

A small write costs mostly its messages, wake-ups and commits, and a majority needs only two of its three copies. In the drain each
path between two shards carries about 300 writes a second, so nearly every copy has a packet, a commit and an acknowledgement to itself.

## Options

| Option | Commit |
| --- | --- |
| All three copies at once | 517e395 |
| Two at once, and the third gathered | 4cef888, removed by bc63c85 |

A gathered copy waits until another append takes the same path, or for 10 ms. It goes at once if either of the other two has taken 1 ms.
Nothing is gathered for a large write, a change of owner or a target transfer, or beside a path whose last round trip took 1 ms.
Credit and health see a copy only once it is sent, so its wait is never taken for a slow peer.

**On real processes.** The drain had its full load and a quarter to a half of its working sets, for 10 s. Each figure is one run.
On the disk a copy counted as late after 3 ms, or nothing would have been gathered.

| | At once | Gathered | Gathered, for 2 ms at most | Gathered, always beside the same peer |
| --- | --- | --- | --- | --- |
| The drain in memory: flushes for each write | 1.68, 1.83 | 1.56, 1.59 | 1.71 | 1.66 |
| Context switches a second, thousands | 74, 81 | 71, 74 | 78 | 77 |
| IOPS per busy core | 2,463, 2,214 | 2,294, 2,295 | 2,141 | 2,261 |
| Write p50, ms | 1.25, 0.95 | 1.16, 1.09 | 0.96 | 0.89 |
| Write p99, ms | 12.1, 11.3 | 12.4, 11.8 | 11.0 | 10.6 |
| The drain on a disk: flushes for each write | 0.68 | 0.68 | | |
| Write p50 / p99, ms | 3.8 / 16.0 | 4.0 / 17.1 | | |
| `journals.toml` in memory, overloaded: flushes; IOPS per busy core | 0.46; 3,582 | 0.47; 3,503 | | |
| `aged.toml` at a quarter of its size, in memory: flushes; the nodes' CPU, s | 2.35; 37.4 | 2.17; 37.7 | | |
| Write p50 / p99, ms | 0.82 / 9.8 | 0.91 / 7.2 | | |
| The drain in memory, with the busiest node killed: the longest stall, ms | 25 | 59 | | |
| Write p99 / p99.9, ms; the nodes' CPU, s | 9.1 / 13.6; 51.8 | 8.9 / 19.0; 51.4 | | |

**In the simulator,** where nothing else disturbs the tail: 24,000 writes of 4 KiB to 48 volumes on six nodes. A drive takes 80 to 600 µs, and up to 8 ms one time in fifty.

| | At once | Gathered | For 2 ms at most | Beside the same peer |
| --- | --- | --- | --- | --- |
| 1,000 writes a second: p50 / p90 / p99, ms | 0.97 / 1.33 / 2.66 | 1.05 / 1.55 / 3.16 | 1.06 / 1.56 / 3.11 | 1.05 / 1.55 / 2.87 |
| Appends; commits, for each write | 1.98; 2.14 | 1.81; 2.00 | 1.90; 2.14 | 1.76; 1.99 |
| 7,000 a second: p50 / p90 / p99, ms | 1.12 / 1.54 / 4.20 | 1.19 / 1.73 / 3.99 | 1.19 / 1.74 / 4.30 | 1.19 / 1.74 / 3.99 |
| Appends; commits | 1.96; 1.15 | 1.78; 1.12 | 1.82; 1.12 | 1.69; 1.11 |

## Decision

All three at once. Gathering saved about a tenth of the appends and commits, and no CPU that we could measure. Its price is that a write waits
for the slower of two copies, and not for the second of three, and the tail ranks above CPU.

It gains least where it would be wanted most. Under load a shard batches by itself, and round trips grow until nothing may be gathered.
It might pay on drives that commit in tens of microseconds, which we don't have.

## What went wrong

- The real p99s say little about either side, since the benchmark's own driver had a p99 lateness of 3 to 5 ms. Gathering's better one on aged data came with
  a driver that was a quarter less late. The drain's runs in the first rows also had [page faults](node-memory.md).
- The variant was not finished. Of the 132 simulator tests that we ran, `volumes_with_the_fewest_copies_are_repaired_first` failed, and we did not find out why. Its scenario of a disk that stalls has not been run.
