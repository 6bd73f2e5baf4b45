# W601: a drive that reads as zeros passes for rot

This bug is fixed. A tester of [W271](W271-eio-for-a-sector-that-recovers.md)'s fix found it. No data was lost.

## How it showed

On real processes, each node's only drive took writes, and gave zeros for every read for 42 s. Reads got EIO at once, and so did a write of 512 bytes.
Everything read right once the drives were back, but the volume was not healthy 30 s later.

## Cause

A block counted as rotten once eight reads had given the same wrong bytes. Only for a page was the drive's label read in between.

## Fix

The label is read after a block's first wrong read too. If neither copy is right, the block counts as unreadable and not as damaged, and the drive is probed as for W271. So reads wait, and nothing is marked.
A page's check now tries both copies as well. With the first alone, one rotten label made a rotten page look unreadable.

## Cost

A rotten block takes one more read, beside its eight.

## Tests

`a_drive_that_reads_as_zeros_throughout_is_out_and_none_of_its_blocks_is_taken_for_rotten`, and `a_read_waits_for_drives_that_take_writes_and_garble_every_read_for_long` in the simulator.
Five tests in `garbled.rs` made blocks pass for rotten by a drive that garbled everything. It now [spares its label](../replaced-tests.md).

## What a tester found

Drives read as zeros for 36 s: on all nodes, beside writes, under a filling clone, and on the only good copy. Each read waited, and was right.
