# The price of a row

**Status:** current.

## Problem

A node counted each row with data as at least 64 KiB, to bound its index's memory. Nothing else did, so plans promised room that was not there ([W937](bugs/W937-snapshots-take-room-that-nothing-shows.md)).
And the charge bit on nodes that had memory to spare.

## Options

These are by reckoning. A row of loose blocks takes [about 24 bytes](packed-index.md#numbers), or about 90 if it is alone in its chunk.

| A row with data counts as | Rows on a full node of 100 TB | Verdict |
| --- | --- | --- |
| 64 KiB, in plans too | 37 GB | Truthful, but a small node is full at a third |
| Only its blocks | Up to 590 GB | No bound |
| The capacity over the rows that fit in memory, and at most 64 KiB | 37 GB, or more if there is five times as much memory | Chosen |

## Decision

[`RowPrice`](../crates/store/src/space/row_price.rs) allows a row for each 128 bytes of the machine's memory, or of its control group's limit.
A node counts the greater of its data and its rows' price, and a volume says the greater of its own. So volumes add up to no less than their node.
Before version 22 a row counts as 64 KiB, so that [a rollback finds room](bugs/W1501-a-rollback-fills-the-nodes.md).
Rows that hold no data keep [their price](what-trims-cost.md).

## What is left

- A volume's size is by its target's price. A node with less memory for its capacity may count more for it.
- A copy's reservation falls only by what it stores, so until it ends it holds back the rest of its rows' price twice.
- A volume counts a page for each row, though up to sixteen share one. That errs by up to a factor of two, on the safe side.
- Nodes on one machine each take all of its memory for their own.
