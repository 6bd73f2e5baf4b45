# L50: the same wrong bit for some seconds lost the blocks in the log

## How it showed

For 5 s, three drives flipped one bit in every block that they read. Afterwards 183 of 256 reads got EIO for good. A tester of [L43](L43-garbled-reads.md) found it, and suspected the same of map pages, which a test confirmed.

## Cause

To mark a block as damaged replaced its address in the log, so nothing could read it again. A page was dropped.

## Fix

A block in the log is marked by a record of its own, `DamagedInLog`, and keeps its address. Repair reads it there. Write-back tries it each second, and clears the mark if it reads right.

Between the eight wrong reads of a page, its drive's label is read. If that is ever wrong too, the page counts as unreadable, and is kept.

## Tests

These fail without the fix:

- `a_block_in_the_log_that_was_taken_for_damaged_is_given_to_repair_once_it_reads_right`
- `a_block_in_the_log_outlasts_wrong_reads_checkpoints_and_a_restart`
- `a_block_in_the_log_that_was_taken_for_damaged_keeps_its_place_and_its_mark_as_it_sinks`
- `a_page_outlasts_a_drive_that_gives_the_same_wrong_bit_in_every_read`

So did the tester's script, which passes with it. Two older tests were [changed](../replaced-tests.md).

## Cost

A new kind of record. A damaged block keeps its segment until it is repaired or overwritten. A drain still gives it up, as it does one at home, or it might never end.
Enough such blocks fill a node: that is [H57](H57-rotten-blocks-keep-the-log.md).
A rotten page costs seven more reads. What was left is [L52](L52-a-page-that-seems-rotten.md).

## Review

A tester reran the first script, and variants with writes, a laggard and a restart. No block was lost. Rot of each block in one rack, on nearly full nodes, was repaired. By reading, folding keeps a marked block's address, and only data that matches its sum clears the mark.
The fix caused H57: some 700 blocks that had rotted in all three logs kept their slabs, until a sound volume's writes hung. Rot on one node does not do that.
