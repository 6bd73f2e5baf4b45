# H217: writes that wait for a zeroing stall their whole disk

## Status

The case that showed it is fixed. It is open for writes that wait behind a second zeroing, or a long trim. It loses no data, and ends with the zeroing.

## How it showed

A tester of the fixes zeroed 512 MiB with `NO_HOLE` under a limit of 20 MiB/s, and meanwhile sent 32 writes of 256 KiB into the range's end. A read and a write elsewhere took 25 s, in three runs of three.
Eight such writes were too few. 0.2.0 stalls as long, by T94.

## Cause

The waiting writes count against the disk's credit and its share of the agent's window (`Disk::is_full_unless`). So the agent reads no more from the disk's clients.

## Fix

The pieces that a later write overlaps are zeroed first, and a write waits only for the pieces that are left. Leaving such writes out of the credit would not do: the share is at most 16 MiB, so a few more writes would do the same.

Only one long zeroing is under way at a time. So writes into a second one still wait for all of the first. So do those behind a trim that covers it.

Those blocks could get a piece of their own, ahead of the rest of the second zeroing. That alone would not help a client: by [T1525](T1525-a-write-waits-for-a-whole-zeroing.md) such a write gets no answer before the zeroing does, and so fills its client's queue.

## Tests

`writes_that_wait_for_a_zeroing_leave_room_for_other_requests`. `writes_that_wait_for_a_second_zeroing_leave_room_for_other_requests` is expected to fail.

## What a tester of the fix found

About 11,900 overlapping, pipelined zeroings, trims and writes matched a model, with and without a limit, through 10 kills and pauses of nodes. Other I/O waited at most 0.5 s behind a limited zeroing.
