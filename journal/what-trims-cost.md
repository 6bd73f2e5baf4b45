# What trims cost

**Status:** current.

## Problem

No trim is refused (C17), so nothing admits the room that one takes. Three bugs came of that: [W119](bugs/W119-trims-wedge-full-nodes.md), [W217](bugs/W217-trims-around-two-snapshots.md) and [H197](bugs/H197-a-restart-exceeds-the-capacity.md).
In each, a trim that adds some tens of bytes to the index was charged a unit of 64 KiB, or took a page of 4 KiB that the node did not have.
The charge exists for [K17](bugs/K17-rows-without-data.md): rows take memory, and a guest can make them without keeping any data.

## Options

These are by reckoning, for a node of 512 MiB and 40 clones that trim in each of 1,000 extents after each snapshot. A row with one trim takes about 65 bytes of memory.

| A row beyond an extent's second counts as | The node is full after | What bounds the memory |
| --- | --- | --- |
| 64 KiB, as before | 2 snapshots | 0.1% of the capacity |
| 4 KiB if it is blank | 4 snapshots | 1.6% of the capacity. K17's test fails |
| 512 bytes if it is blank | 25 snapshots | 13% of the capacity, which is K17 again |
| Nothing while a stored or inherited block pays for it, and then 64 KiB | Only checkpoints count | 1.6% of the data, and 0.8% of each clone's image |

## Decision

The last. A smaller constant only moves the bug. Trims now cost a node only their bytes in its checkpoints:

- They are charged no unit.
- They get a page only where that is smaller than their deltas, and never beyond the capacity. A full node frees the pages that break this rule.
- The room that is kept for large checkpoints shows in `used`, so a node that refuses writes for it says that it is full.

What is left is real: 8 to 72 bytes for each trim, eight times over. A replica that lacks an extent makes a row for each trim there, even of zeros, and those rows are still charged.

## What went wrong

- The first plan for H197 only kept pages out of the borrowed room. But a folder's stock is backed up to the logs' floors, so it would still have outgrown its capacity. The test had counted only units.
- We thought of sparing each row whose blocks no other row holds. A guest could then write and trim another block after each snapshot, in an empty volume of any size.
