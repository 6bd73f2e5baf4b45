# H97: a clone is refused for lack of room while a node is down

This is open, and unconfirmed. It loses no data, and has no test.

## How it showed

In one of 22 rolls from 0.1.0 under faults, clones got 507 after finalising. The nodes had 500 MiB each, and lost power several times.
All five refusals came while one node was stopping or down, and clones succeeded 11 s later. No guest got ENOSPC. A second run did not repeat it.

## Cause

Not known. The record has neither the nodes' usage nor the refusals' text. We estimate at most 290 MiB of data on a node, where refusals should begin at 435.
Room that is reserved for a catch-up may be overstated. That build also had [two trials](../slow-spells.md) that have since been removed.
