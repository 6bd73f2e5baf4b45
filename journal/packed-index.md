# The packed index

## Status

Current. Shared pages and packed checkpoints begin at version 21.

## Problem

A node of 100 TB with seven daily snapshots is to fit in 32 GiB, and restart in 30 s. With [loose blocks](loose-blocks.md) it needed about 100 GiB.
That is 360 bytes for each MiB that it stores. A daily of 1% adds a row of two or three blocks to nearly every extent, and each row took about 130 bytes, and 48 more for its deltas.

## Options

We had taken most of those rows for ones that only snapshots read, and planned to move them to disk. That was wrong. A layer holds the *new* blocks, and after a week the live volume still reads over nine in ten of them.

| Option | Verdict |
| --- | --- |
| Move rows that only snapshots read to disk | Hardly any row is one. |
| Keep a row's cells in its page | A cold read would take two trips. |
| Copy the old block out at write-back, so that snapshots' rows are cold | The least memory, and expiry would copy nothing. But it turns layers, rewinds and repair upside down. Not built. |
| **Keep in memory only what a read needs, and share the rest** | Chosen. |

## Decision

- **A chunk is one allocation** of [packed rows](../crates/store/src/index/rows.rs). A sparse row is its version and its loose blocks, at 6 bytes each, or 7 for a run.
- **Sixteen sparse rows share a page.** That saves 13 bytes of each, and most of their pages' room and writes.
- **The stacks are gone.** A read asks each layer, and prefetches them all at once.
- **Deltas are budgeted by extents and loose blocks,** and not by rows. The page cache follows the data, and not the units that it touches.
- **A unit whose cells are all in use** takes two bytes.
- **A checkpoint holds those bytes as they are,** and a restart skims sparse rows without unpacking them. Shards claim their units from the pool together, by bitmaps.
