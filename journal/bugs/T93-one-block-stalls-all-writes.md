# T93: two sector writes to an unreachable block stall every write of the disk

## How it showed

A block was rotten on two nodes, and the third was away. After two 512-byte writes to it, a write 100 MiB away had no answer in 15 s. A tester of NBD clients found it.

## Cause

The first write's read of the block waited. The second waited for that at the head of the disk's one queue, which nothing could pass. Enough of them would also have used up the disk's credit.

## Fix

Once such a read has waited for a second, writes pass those that they don't overlap, and the waiting ones take no credit. A write of the whole block goes too, and ends the partial writes before it. See [the order of a disk's writes](../order-of-writes.md).

## Tests

`writes_to_parts_of_a_block_that_is_out_of_reach…` and `a_whole_write_mends_a_block…` in `agent/tests/writes.rs`. `overlapping_writes_and_zeroings_land_in_order…` checks the order.

## Cost

None. Other writes still wait for that first second. The waiting writes still count towards the disk's 16 MiB.

## What a tester of the fix found

Up to 200 partial writes, trims and zeroings went to unreachable blocks. Other writes waited 1 s, and the order was right when the node returned.
