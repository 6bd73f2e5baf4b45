# T96: a long zeroing holds up every later write of its disk

## How it showed

A tester of NBD clients suspected it. In a test of the agent, a 4 KiB write elsewhere was sent only after all 508 pieces of an earlier `NO_HOLE` zeroing. One request may zero 4 GiB.

## Cause

All of a zeroing's pieces went to the head of the disk's one queue.

## Fix

A zeroing takes turns with the writes that don't overlap it. See [the order of a disk's writes](../order-of-writes.md).

## Tests

`a_long_zeroing_holds_up_only_the_writes_that_overlap_it`.

## Cost

None. A write into the part that has yet to be zeroed still waits for the zeroing to get there.
