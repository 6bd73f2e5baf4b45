# T203: a write-off froze a large node for seconds

## Status

Fixed from version 21, with [T239](T239-missing-blocks-in-one-record.md). Before that is finalised, a write-off still takes one turn.

## How it showed

A shard answers nothing during a turn. The one that wrote a drive off took 0.9 s at 0.75 TB, which is 8 to 20 s on a node of 100 TB. Removing a drained drive did the same.
A catch-up looked at every row of its volume. So did a clone, a rewind, and the first write to each volume after a checkpoint had begun.

## Cause

Each was one walk over a map, which nothing bounded.

## Fix

[The map's new layout](../packed-index.md) answers most of those from summaries, or by a pointer for each GiB. A write-off [sweeps](../../crates/store/src/write_off.rs) 64 rows in a turn. See [the walks](../sliced-walks.md).

## Tests

`snapshots::turns` in the store counts the rows that each call and turn looks at, and allows 1,500 in a store of 18,000.
