# W340: a wrong block passes its checksum one time in 2^31

Fixed from version 21 on. What is left is a chance of one in 2^64, which is a [limit](../../docs/LIMITS.md).

## How it showed

A reviewer of the admitted limits found it by reading. A block that a drive had got wrong, without saying so, was then served (C5).

## Cause

A stored sum had 32 bits. Nothing recorded which of two kinds it was, so a check tried both.
The records in a frame that a later one attests were guarded by a CRC of 32 bits alone.

## Fix

[Sums of 64 bits](../long-sums.md) for blocks, pages, direct units, frames and their records. The scrub replaces the old ones.

## Tests

`no_block_passes_for_another_by_chance`, which had been marked as failing, and the store's `long_sums.rs`.
Those put a block with the same short sum in the log, in a unit and at home, and change a record under a right CRC.
Each also runs at version 20, and demands that the store is fooled there.

## What a tester of the fix found

Two clusters went from 0.3.0 to version 21 under 650,000 scattered requests, with snapshots, clones, reverts, crashes and emptied nodes. Every sector read right, with each node down in turn. No drive was damaged in those runs.
Eight more were finalised under load, while one, two or all of their nodes and controller were killed again and again. A million requests read right.
In a ninth a node ended with no word in its log, most likely by a stray kill of the tester's own scripts. Its seed then passed twice, shielded from those.

## What is left

The last chance is [a known issue](../promises-settled.md) with no known fix. No test can show it, since two blocks with one sum take about 2^32 tries to find.
