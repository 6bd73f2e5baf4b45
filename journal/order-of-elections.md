# The volumes that were used last elect first

**Status:** current. **The aim of 20 ms for a killed node is missed.**

## Problem

When a node is killed under load, requests wait for tens of milliseconds. With three nodes and 10,000 IOPS in memory, the logs gave these stages:

| Stage | Time |
| --- | --- |
| From the connections' reset to the first new target | 6 ms |
| From then to the last of 334 | 26 ms |
| The longest request, which also waits for the process to end and for its resend | 41 ms |
| A silent node, in place of a killed one | 271 ms, of which 250 are the wait before it counts as lost |
| Catching up after 6 s away | 2 s in which the write p99 doubles |

Every volume that had been used within 10 s stood at once, in the order of their ids. So did the alarms of all the idle targets that had lost a follower.

## Options

One binary in turns, on eight cores of a busy machine. The figures are for the second of the kill.

| | All at once | By how lately each was used |
| --- | --- | --- |
| Write p99, ms | 13.0, 17.6, 24.0, 4.7 | 14.7, 10.2, 13.1, 4.2 |
| The longest request, ms | 42, 37, 59, 20 | 28, 27, 21, 20 |

## Decision

A volume that was used within 400 ms stands at once, and the others within 300 ms, the latest used first. A host's request moves its volume to the front.
A target with no work reviews its followers at a later heartbeat.

## Those that hosts wait for go first

At the load of `peak-faults.toml` a silent rack still stalled requests for 69 to 75 ms, in five runs. Traces gave these times since the silence began:

| ms | |
| --- | --- |
| 16 | The first request is relayed |
| 38 | The target is dialled anew |
| 55 | It is lost. About 370 volumes elect at once, and have new targets 4 to 10 ms later |
| 63 to 75 | The oldest requests are answered |

The first 55 ms are what lets a pause of 40 ms pass. In the rest, the survivors' turns took 2 to 4 ms, and an election and its first write need about eight. Most of those volumes had no request that had waited long.

So a volume that a host has asked for stands within 15 ms, in the order in which their hosts began to wait, and the other busy ones after that.

| One run each, in turns on one machine | Longest stall, ms |
| --- | --- |
| All busy volumes at once | 70 |
| **In that order** | 65, 64, **75**. In the last, one of the 139 oldest requests took 10 ms longer than the rest; that was not traced |
| And the redial at 34 ms, with a word to every peer before a woken shard reads anything | 64 |

The last row's words came 5 ms sooner after a pause. It gained too little for a second mechanism, and was not kept. A killed rack stalled for 29 to 52 ms with the order, and for 27 to 44 without; its processes took 12 to 36 ms to end.

## What went wrong

The delay first had a cap of 50 ms. Most volumes then stood at that one moment, and the longest request took 28 to 40 ms, against 22 to 28 for an earlier build with no delay.

The wait for a silent node has since been [shortened](silence.md).
