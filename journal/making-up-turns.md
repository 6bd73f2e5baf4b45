# Turns on late shards and very long links

## Status

Current. It adds to [turns](turns.md).

## Problem

A volume that lacks credit has two turns in a round trip, of about one write each. So a VM's queue of 32 takes over 10 s once round trips pass 600 ms.
That happened on a saturated shard ([T41](bugs/T41-half-the-cpu-at-the-peak.md)) and on a very long link ([T62](bugs/T62-very-far-on-a-starved-machine.md)). The first is a queue, which more turns lengthen. The second is not.

## Options

These are T41's case in the simulator, with six seeds, or nine in the last four rows. Its first seed had 14.2 s before any change.

| Change | The longest wait, s |
| --- | --- |
| A late shard makes up a turn for each 150 ms | 7.5 to 13.8 |
| For each 50 ms | 6.8 to 23.3 |
| Neither, but under overload the base rises to no more than 20 ms over the bare link | 7.7 to 13.3 |
| That, and a base that is higher is lowered | 6.6 to 23.5. It also broke P4 in the starved and lossy fleet |
| The ceiling, and short turns for a lone volume | 8.2 to 11.1 |
| Those two, no bursts, and a turn made up for each 200 ms | 6.1 to 14.3 |
| For each 250 ms | 6.3 to 13.8 |
| For each 300 ms | 6.5 to 10.8 |
| For each 250 ms, with a ceiling of 100 ms | 7.1 to 9.8 |
| **For each 200 ms, with a ceiling of 100 ms** | 6.8 to 8.4 |

These are T62's, with two seeds.

| Turns at a time on a far link | The longest wait, s | If the link is narrow too |
| --- | --- | --- |
| 1 | 16.0, 13.0 | 13.1, 12.4 |
| 2 | 9.3, 8.0 | 8.1, 8.5 |
| **4** | 6.7, 6.1 | 6.2, 6.9 |

## Decision

A [call](../crates/core/src/flow/path.rs) may give a volume several turns: four on a link of 400 ms or more, or one for each 200 ms that a late shard has kept it waiting.

While either end of a path is overloaded, its base has a ceiling and it takes no bursts. If it has a queue, its turns are short even for a lone volume.
An overloaded peer's long loops also count as [starvation](remembering-starvation.md), since a few targets left such a peer as lost.

## What went wrong

- More turns alone made it worse. They lengthened the loops of the shards that they were sent to.
- The margin is small, and the last two constants were chosen on the seeds above. With a glitch besides, the wait is still over 10 s ([T39](bugs/T39-a-storm-without-cpu.md)).
- A real shard ends a loop early, and the simulator's does not. So the figures may not carry over.
