# Write-back works in short turns

**Status:** replaced by [one budget](one-budget.md), which keeps the idea.

## Problem

A shard answers nothing during a turn, and a write needs three turns of its target. Write-back did two long ones for each segment of 8 MiB: one to find and check
the survivors, and one to record where they had gone and free the cache. In the drain each shard empties several segments a second, so that is about 1% of its time.

## Options

One store on a disk in memory, with 60,000 scattered writes of 8 KiB to 200 volumes, in which 82 segments were written back. It is a development build, and each was run twice.

| Of 120,000 turns | A stage in one turn | 32 blocks a turn |
| --- | --- | --- |
| Over 2 ms | 163, 164 | 2, 0 |
| Over 1 ms | 166, 169 | 57, 52 |
| p99.9, ms | 3.1, 3.0 | 0.35, 0.36 |
| Time in all of them, ms | 1,153, 1,158 | 1,095, 1,112 |

## Decision

Each stage is spread over turns. A turn's share rises with write-back's debt, as its depth does, so that it keeps up when turns are few and long.

## What went wrong

The check that a segment is empty still takes one turn, and so does a checkpoint's copy of the index. We have no run on a quiet machine that shows the gain in the drain's p99.
On a busy one, where the driver's own p99 lateness was 4.6 ms, a short drain in memory had a write p99 of 10.1 ms and 2,336 IOPS per busy core. 571e0bb had 9.9 ms and 2,412.
