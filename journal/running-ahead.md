# Running ahead of a slow follower

## Status

Current. It changes two rules of [the scheduler](scheduler.md).

## Problem

[At full size](where-the-time-goes.md), a write spent 60 of its 92 ms held at its target. A follower in the quorum that lacks credit holds new writes back, so that it can't fall behind.
It leaves the quorum only if the other is four times quicker and has met no queue lately. On links whose round trips vary between 2 and 100 ms, the other has always met one lately.

Also, a write of 32 KiB is due only 200 ms after its volume's last such. Until then it goes only if the path has hardly any queue, and the volume's small writes wait behind it.

## Options

Forty nodes at 340,000 IOPS, with one build that changed its rules every 10 s, four times each. These are means of all writes, in ms. The links were overloaded throughout.

| | At the target | Of that, held | Whole request | Followers that fell behind the log |
| --- | --- | --- | --- | --- |
| As it was | 60.0 | 28.4 | 70.7 | 1,463 |
| Hold nothing for a follower that lags by under a second, while the other has credit and half of the log's memory is free | 52.0 | 16.5 | 66.6 | 6,304 |
| **That, and a large write among small ones is due at once** | 48.7 | 14.2 | 63.8 | 5,211 |
| Those, and a follower that lags for longer leaves the quorum | 46.5 | 7.2 | 63.4 | 4,028 |

At full size, the first option ran with a bolder form of the last, in which a follower also left once the log's memory was short. One run each, on the same machines:

| | Served of a million | Held, ms | Write p50; p99 | Followers that fell behind the log in 25 s | Stalls over 10 s |
| --- | --- | --- | --- | --- | --- |
| As it was | 871,871 | 60 | 102 ms; 54 s | 9,844 | None |
| Bolder | 940,592 | 7 | 48 ms; 35 s | 52,330 | **141,** all in the fill |

## Decision

The first two rules. The others must also be twice as quick as the follower that lags, or a shard holds too much when all drives are slow alike. And no volume may lack credit on their paths, or followers are left behind when all links are too small alike.
**Those two conditions were added after the trials, and were not timed by themselves.**
The price is that more followers fall behind the log where links are short, and must catch up by repair. We suppose that those in the quorum take the memory of those outside it.
A bound of 512 KiB on the lag, or of a quarter of the memory, brought [T215](bugs/T215-a-lossy-follower-holds-writes.md) back.

A follower does not leave the quorum for lagging. It gained nothing more on forty nodes, and it buys speed with third copies just when every link is short. The trials were switches in a throwaway build.

## What went wrong

- We first suspected TCP's congestion control, and then credit. Neither mattered.
- The bolder rule broke the promise of 10 s, on 58 volumes, while 15,000 disks filled at once. We suppose that it dropped the quicker follower by chance. But one node had lost half of its cores just then, and we did not separate the two.
