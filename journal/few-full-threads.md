# Few, full threads

## Status

Current. It replaces the rule for [spinning](wake-ups.md#spinning).

## Problem

Waking a thread costs more than most turns do. A third of a lightly loaded shard's time goes in waking others. Half as many shards had saved a fifth of the CPU, but can't carry the peak.

## Options

All runs are in memory on 32 cores, with two shards a node, 12 s each, three in turns. A thread's *share* is the part of its time that it works.

| The drain | IOPS for each busy core | Write p50, ms | Write p99, ms |
| --- | --- | --- | --- |
| A thread for each shard | 2,275, 2,321, 2,514 | 0.81, 0.79, 0.70 | 1.8, 1.8, 1.6 |
| Packed while the shares add up to 0.9, and spread after a busy 8 ms | 2,479, 2,567, 2,758 | 0.88, 0.84, 0.76 | 2.1, 2.1, 1.9 |
| Always one thread | 2,735, 2,812, 2,733 | 0.95, 0.88, 0.94 | 2.5, 2.3, 2.5 |

At half of that load, side by side on eight cores of a busy machine, one thread saved 15% of the CPU, and added 19% to the p50 (two pairs).

| The peak | IOPS for each busy core | Write p50, ms | Write p99, ms |
| --- | --- | --- | --- |
| A shard spins while its waits are short | 3,229, 3,264, 3,326 | 1.4, 1.2, 1.1 | 9.7, 4.0, 3.4 |
| Only while it also hears from at most six descriptors | 3,256, 3,342, 3,440 | 3.3, 1.3, 1.2 | 33, 3.9, 5.5 |
| That, with turns at least 120 µs apart | 3,433, 3,388, 3,572 | 1.5, 1.6, 1.4 | 4.1, 4.5, 3.3 |

The second row ran first in each round, and its 33 ms was the machine's first run. We did not find out whether that is the cause.

## Decision

- Shards share a thread while their shares add up to 0.45, which is less than the drain's. Packing buys CPU with latency at every load, and the p99 comes first. So it is done only where there is time to spare.
- A guest's epoll is registered in its host's, so a shard that runs alone pays nothing.
- A thread that works for nine tenths of 2 ms sends all its guests home. Every 50 ms a guest's own thread fetches it if it is kept waiting.
- A thread [spins](spinning.md) only for a few clients. Otherwise the peak takes all twelve cores, 200 µs a request, however short its turns become.
- A thread that is too busy to share [spaces its turns](spaced-turns.md).

The other rows differ only in the constants of `node/threads/packing.rs`, and in one sleep.

A guest whose turn hangs does hold up its host's shard, and so may cost both their targets.

## What went wrong

We expected the peak's CPU to fall with the cost of a turn. It hardly did: a quicker shard takes more turns, and emptier ones, so the gain went to the p99.
The floor needs 139 µs a request at the peak, and this needs 300. The hosts alone take 100.
