# W936: lost blocks at a volume's end are never mended

## Status

Fixed for all that this release marks. Blocks that an earlier release has marked beyond the end stay marked.
A growth could clear them, but every replica must then do so at the same entry, which takes a new version. That has not been attempted, for lack of time.

## Who found it

An independent tester.

## How it showed

A volume of 199.5 MiB was salvaged from a part-built copy, and written from end to end. It still had unreadable blocks, and space that was added later read as EIO. In another, the last, partial block rotted on all replicas, and no write or trim mended it.

## Cause

A lost MiB is marked whole, past the volume's end too (`core/src/blocks/found.rs`). A write of a partial last block first reads that block (`core/src/agent/piece.rs`).

## Fix

A fill takes what is lost beyond the volume's end for zeros. A source does the same beyond its own end, since its clone may be larger.

If the read before a partial write finds the block lost, and the write has all of the block that lies within the volume, the rest is zeros.
The proposal was never to read such a block. But an agent may not have heard of a growth, and would then erase good data.

## What it cost

Nothing. Blocks that an earlier release has marked beyond the end stay marked. Grow the volume to a whole MiB, and write or trim the added space.

## Tests

`a_last_extent_that_was_lost_is_sound_once_the_volumes_own_blocks_are_written` has eight sizes, up to the largest. `a_source_gives_up_no_block_beyond_its_end` and `a_lost_block_is_mended_by_a_write_of_all_that_the_volume_has_of_it`.
The cases `lost_blocks_beyond_the_end` and `last_sector_is_never_mended`.
The store's model of clones runs at eight odd sizes, and catches the planted `FillLosesBlocksBeyondTheEnd`. The simulator's `a_last_block_that_is_lost_everywhere…` failed when the agent's half was put back by hand.

`space_that_is_added_reads_as_zeros_though_an_earlier_release_has_marked_it_as_lost` is expected to fail.
