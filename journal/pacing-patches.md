# Pacing a catch-up by its sources' CPU

## Status

Tried and removed; 87834a05 has the code. **The aim is missed:** a rack's catch-up should keep the write p99 within 1.5 times a calm second's.

## Problem

At the load of `peak-faults.toml` a rack is killed for 6 s. It then fetches 1.1 GiB in 5,700 patches, of which a tenth are over 500 KiB. A calm second's write p99 is 2.1 to 2.3 ms.
Traces of every turn over 1 ms, and of every patch, show where the time goes:

- **The first half second** has 2,600 snapshots, one for each replica that is behind. It was the worst part in most runs.
- **The patches** take the survivors from 55% busy to over 70%, and the busiest shard from 70% to 95%. Their turns of over 1 ms rise from about 10 a second to 400, mostly in sealing and sending.
- **Fresh pages.** In some runs each turn's submission takes 1 ms, in calm seconds too, and the p99 is then 4 to 10 ms whatever repair does. The likely cause is memory that the virtual machine touches for the first time. Those runs are left out below, and are named.

## Options

One run a row, in memory on 32 quiet cores, with a stale build profile. The first three rows are from one machine, and the rest from another.

| | The catch-up takes, s | The write p99 of each of its seconds, ms |
| --- | --- | --- |
| As it was: 24 fetches at a time for each returning shard | 1.5 | 5.6, 4.0 |
| One at a time | 2.2 | 3.6, 3.1, 2.4 |
| Three at a time | 3.4 | Slow pages |
| As it was | 1.7 | 9.6, 4.4 |
| Idle targets' reviews spread over 300 ms | 4 | Slow pages |
| That, and a source rests after each patch, so that patches fill it only to 65%, or take 8% | 7 | 4.2, 2.8, 3.2, 3.1, 3.4, 3.8, 2.5 |
| The same again | 7 | 5.3, 3.4, 4.0, and then slow pages |
| To 58%, or 5% | 8.5 | 7.8, 2.8, 4.6, 6.3, 6.1, 5.4, 4.4, 5.0, 2.9 |

## Decision

The pace left volumes short of a copy for over four times as long, and met the aim in no run. So it went.

The reviews stay spread, since that costs at most 300 ms. Its own gain has not been measured.

## What went wrong

The guess was that the patches' CPU made the tail. But at the slower pace, an eighth of the rate, the busiest shard was still about 90% busy, and the p99 no better.
By reading, the state of catching up costs CPU too: a volume with an unrepaired follower [defers no third copy](deferred-copies.md), and a path on which a patch waits has short turns. A longer catch-up prolongs both.

One fetch at a time leaves no patch waiting, and did best, in its one run. It was not kept, since a drive that takes milliseconds needs many at once.
The next thing to try is a number of fetches that follows the round trip, and third copies that are deferred during a catch-up.
