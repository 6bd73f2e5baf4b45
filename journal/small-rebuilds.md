# Small copies share a slot

**Status:** current. It replaces the pace in [placement](placement.md).

## Problem

A dead node's empty replicas were rebuilt at 19 a second, though volumes were created at 534. A shard had eight slots for copies.
A move began in one round of 200 ms, was seen to have ended in the next, and freed its slot for the third. That is 20 a second for each shard that takes replicas, whatever the hardware.

## Options

| Option | Verdict |
| --- | --- |
| More slots | Not built. Hundreds of large copies would each reserve room and receive writes, while only three fetched |
| Watch each move, and refill its slot at once | Not built. Eight moves of about six commits each would still be bound by the flush time, and each needs polling |
| **A copy takes a part of a slot, by its size** | Chosen. A slot is 64 MiB, in 64 parts |

`make scale`, on twelve nodes of one shard, in memory. The machine had three times as much work as cores. Each figure is one run.

| Replicas a second | Before, 4,000 volumes | 8,000 | 20,000 | 200,000 |
| --- | --- | --- | --- | --- |
| Volumes created | 1,065 | 1,468 | 1,083 | 1,114 |
| A dead node is rebuilt | 32 | 583 | 1,598 | 1,218 |
| A running node is removed | 16 | 636 | 1,001 | 690 |
| A rack is removed | 31 | 793 | 933 | 843 |

A replica's rebuild now takes 1.6 ms of CPU in all, and a volume's creation 1.4 ms. So the two are near the same limit.

## Decision

Only a volume's target knows its size, so [the planner](../crates/plan/src/moves.rs) picks as many volumes as the last few from that shard suggest. It begins by taking all for large.
A copy may start while any part of a slot is free, so small ones can't starve a large one. Balancing still counts whole slots.
Nothing changed in how a move is decided, in room, or in what may be erased.

A round's looks are spread over the round, so that guests' requests don't stand behind hundreds of changes of members. What that gains by itself was not measured.

## What went wrong

The first guess was the page of 64 volumes that a round reads. It is the next limit, at 320 a second, so a page now grows with small volumes, up to 1,024 in a round.
