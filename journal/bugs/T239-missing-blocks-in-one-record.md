# T239: after a write-off, a checkpoint took long turns

## Status

Fixed from version 21. Before that is finalised, the list is still one record. It was what was left of [T203](T203-walks-in-one-turn.md).

## How it showed

By reading. A write-off's longest turn was 23 ms with volumes of 12 GB, which this would explain. A volume of 500 GB would then take about a second.

## Cause

A lost drive leaves a list of missing blocks for most of a volume's extents, until they are repaired. A checkpoint wrote that list as one record, and the volume's first change after the checkpoint had begun copied it whole.

## Fix

Copies of the list, and of the masks, [share each 256 extents' entries](../../crates/store/src/index/by_extent.rs) until one changes them. A checkpoint writes the list 64 entries to a record.

A persistent map from a library would have done the first. `imbl` has a licence that we don't take, and `rpds` has two allocations for each entry, of which a lost drive of a large node makes tens of millions.

A rewind still goes through the whole list in one turn.

## Tests

`no_turn_of_a_checkpoint_copies_or_writes_all_that_a_write_off_has_left_missing` bounds the entries that a turn copies or encodes, and compares the list after a restart.
