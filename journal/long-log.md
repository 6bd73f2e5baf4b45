# A long log in place of the cold log

**Status:** rejected. The [cold log](cold-log.md) stays, and on block devices [adopts segments](adopted-segments.md). The long log is 7d5c88a5, which the next commit removes.

## Problem

The drain writes about 1.6 bytes for each byte stored. Two thirds of the blocks survive a log of 128 MiB, and are copied to the cold log.

## Options

One shard's part of the drain, in memory, with its data, logs and time all cut to an eighth, so that 23 s stand for 180. Sizes are given unscaled, and each row is one run.
The cache stayed at 128 MiB. Blocks still in a log at the end are not counted, and would add up to about 0.15.

| Log, MiB | Cold log | Written | Read | Operations for a write | Most space, MiB as run |
| --- | --- | --- | --- | --- | --- |
| **128** | yes | 1.66 | 0.01 | 1.8 | 2,528 |
| 512 | yes | 1.44 | 0.42 | 2.6 | 1,952 |
| 512 | no | 1.46 | 0.42 | 3.7 | 1,344 |
| 1,024 | yes | 1.39 | 0.27 | 2.9 | 1,712 |
| 2,048 | yes | 1.29 | 0.13 | 2.7 | 1,920 |
| Twice the data | no | 1.25 | 0.09 | 2.4 | 2,144 |

The same part unscaled, for 20 s, on emulated drives of 68 MiB/s, which is 1.6 times what guests send. Each is one run.

| | Write p50; p99, ms | Written |
| --- | --- | --- |
| d2047c4 | 13.7; 96 | 1.48 |
| With [one budget](one-budget.md) | 8.0; 48 | 1.45 |
| And a long log, which writes nothing back in so short a run | 2.8; 18 | 1.14 |

The whole of `drain.toml` on a virtual disk and 32 quiet cores, three runs each in turns:

| | Write p99, ms | Written | IOPS per busy core | Most space, GiB |
| --- | --- | --- | --- | --- |
| **The cold log** | 1,537, 323, 7.3 | 1.48 to 1.52 | 2,334 to 2,585 | 32 |
| The long log | 4,008, 3,146, 3,224 | 1.05 to 1.06 | 2,745 to 2,877 | 45 |

## Decision

The cold log, since the write p99 counts first. Only a longer log writes under 1.4, but its first lap dirties fresh space twice as fast, which seems to overrun this disk.
It would probably win on a raw device, where fresh space costs nothing. That has not been tried.
