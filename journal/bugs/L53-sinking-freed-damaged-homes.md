# L53: deleting a snapshot lost blocks that drives had only read wrong

## How it showed

For 5 s, three drives flipped one bit in every block that they read, and a snapshot was deleted meanwhile. Afterwards 256 of 256 reads of the live volume got EIO for good. A tester found it.

## Cause

When a row sinks, blocks whose unit is in use in both rows are copied. One that was marked as damaged went below as a bare mark, and its home, which had the right bytes, was freed.

## Fix

A row does not sink while a block that it would have to copy is marked, and still has its sum and its home. It sinks once that block is repaired or overwritten.

## Test

`a_block_at_home_that_reads_wrong_for_a_while_outlasts_the_deletion_of_a_snapshot` fails without the fix.

## Cost

A block that has truly rotted on every replica keeps up to 1 MiB of the deleted snapshot, and its layer, until it is overwritten or trimmed. The row's other blocks are read again five times a second meanwhile.

## Review

A tester reran the case, with the deletion during the wrong reads and just after them. Both pass. With blocks that had truly rotted on all three replicas, deleting a snapshot, taking another and draining a drive all ended, and only those blocks got EIO. A node used at most 3% of a core meanwhile. All the room came back once they were overwritten. No break was found.
