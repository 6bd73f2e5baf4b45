# A long log in place of the cold log

**Status:** open. The [cold log](cold-log.md) stays until a long log has been shown to be no worse on a real disk.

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

## Decision

None yet. Only a longer log writes under 1.4. But its first lap dirties fresh space twice as fast as the cold log does, and that is what overran the virtual disk in two earlier trials.
