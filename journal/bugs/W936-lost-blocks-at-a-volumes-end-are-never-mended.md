# W936: lost blocks at a volume's end are never mended

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A volume of 199.5 MiB was salvaged from a part-built copy, and written from end to end. It still had unreadable blocks, and space that was added later read as EIO. In another, the last, partial block rotted on all replicas, and no write or trim mended it.

## Cause

A lost MiB is marked whole, past the volume's end too (`core/src/blocks/found.rs`). A write of a partial last block first reads that block (`core/src/agent/piece.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Mark only blocks within the volume, and take a write up to its end as a whole block. Put odd sizes, and the largest, in the store's model and the simulator.

## Test

The cases [`lost_blocks_beyond_the_end`](../../crates/baton/tests/cases/lost_blocks_beyond_the_end.py) and [`last_sector_is_never_mended`](../../crates/baton/tests/cases/last_sector_is_never_mended.py) are expected to fail.
