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

## What went wrong

The delay first had a cap of 50 ms. Most volumes then stood at that one moment, and the longest request took 28 to 40 ms, against 22 to 28 for an earlier build with no delay.

The wait for a silent node has since been [shortened](silence.md).
