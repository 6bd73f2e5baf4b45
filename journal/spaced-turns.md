# A busy shard spaces its looks at the network

## Status

Current.

## Problem

At the peak a shard's core is full however cheap a turn is, since it then takes more turns. Each costs a wake-up, a commit and a hand-over to io_uring's worker.
Here a round trip between two threads costs 7 µs of CPU on one core, and 45 µs between two.

## Options

`peak.toml` in memory on 32 cores, for 12 s, three runs each in turns. Each cell has IOPS for each busy core, and the write p50 and p99 in ms. The starred runs were in batches with much steal.

| 71a097d, not guided | | | |
| --- | --- | --- | --- |
| As it was | 3,159; 3.2; 43* | 3,428; 1.1; 3.4 | 3,330; 1.2; 4.1 |
| Yield to the worker after each turn | 3,246; 1.5; 8.1* | 3,412; 1.2; 3.8 | 3,355; 1.2; 3.8 |
| Yield before sending, so that one turn commits and answers | 3,384; 1.3; 5.5* | 3,492; 1.3; 4.4 | 3,342; 1.4; 5.5 |
| Commits 300 µs apart | 3,258; 1.5; 7.9* | 3,443; 1.3; 4.2 | 3,202; 1.7; 11 |
| Workers on any CPU | 3,429; 1.2; 4.0 | 3,346; 1.2; 3.8 | 3,143; 2.2; 11* |
| Yield before sending, and all turns 200 µs apart | 3,352; 1.7; 6.9 | 3,627; 1.5; 4.0 | 3,344; 1.7; 11* |
| The same, 400 µs apart | 3,684; 2.0; 5.3 | 3,934; 1.9; 4.3 | 3,406; 2.3; 243* |
| **Looks at the network 300 µs apart, and the drives heard at once** | 3,432; 1.7; 4.8 | 3,684; 1.6; 3.7 | 3,397; 1.8; 6.0* |

| A later, guided build, whose gap follows the load | | | |
| --- | --- | --- | --- |
| No gaps | 3,884; 0.83; 2.7 | 3,951; 0.78; 2.2 | 3,866; 0.81; 2.3 |
| Up to 250 µs, above a share of 0.55 | 4,022; 1.4; 5.2 | 4,251; 1.2; 2.5 | 4,237; 1.2; 2.6 |
| Up to 350 µs, above 0.45 | 3,699; 2.2; 7.5 | 4,448; 1.5; 2.7 | 4,301; 1.5; 3.0 |

## Decision

The gap grows to 400 µs while a thread that serves many works for over 0.45 of its time. It ends early for no message, but a drive is heard at once, and work that is due is never put off.

This is a trade. At the peak it saves about a tenth of the CPU, nearly doubles the p50, and adds 0.7 ms to the p99. Lighter loads, and a few deep clients, have no gaps.

## What went wrong

- We blamed the p99 on workers that wait for a busy shard's CPU. Yielding to them changed nothing, and reads have the same p99 as writes.
- Timing the parts of each long turn found write-back instead. It scanned a hot extent's 256 deltas three times, and paid the budget as for an empty one: up to 2 ms in a build without LTO.
  It now compares addresses only, and pays by their number. We did not time that by itself.
- We suspected the scheduler's timer in each switch. Slices from 0.1 to 100 ms changed a round trip by under 2 µs.
- Eight cores of a busy machine could not rank any of these.
