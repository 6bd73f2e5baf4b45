# L84: a drive's drain gave up blocks that only read wrong for a time

## How it showed

A review of 0.2.0 found it admitted under [L50](L50-wrong-reads-of-the-log.md) and [L52](L52-a-page-that-seems-rotten.md). Tests of the store then showed it for a block at home, a block in the log, and a page.
Each read wrong while its drive was drained, and was gone from that replica when the drive read right again. If no other replica had it, it was lost.

## Cause

A drain waited for what a drive failed to read. But it let go of what was marked as damaged, so that it would always end.

A replica's move does not have the bug: its old copy is kept while the new ones are incomplete.

## Fix

A drain waits for a damaged block or page too. It reads it again in each round, and moves it once it matches its sum. Repair, an overwrite or a trim also ends the wait.
It still gives up a part of a base that no clone needs, since nothing repairs that. The same holds for moving a unit off a home that takes no writes.

## Tests

The three `a_drain_waits_for…` fail without the fix. The two `a_drain_ends_once…` show that repair ends the wait.
`no_block_is_lost_though_a_volume_moves_while_every_replica_reads_wrong` passes with and without it.

## Cost

A block that has truly rotted, and that nothing can repair, holds up its drive's drain until it is overwritten, trimmed or deleted. So does one in a remnant or a kept copy, which widens [H94](H94-a-drain-waits-for-a-dead-copy.md).

## What a tester of the fix found

Drains waited beside a block that was wrong on all replicas, and 23 drains of a drive with flipped blocks ended with the right data. A drain that waits names no volume.
