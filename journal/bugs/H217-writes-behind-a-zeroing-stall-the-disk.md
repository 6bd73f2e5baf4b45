# H217: writes that wait for a zeroing stall their whole disk

## Status

Open. It loses no data, and ends with the zeroing.

## How it showed

A tester of the fixes zeroed 512 MiB with `NO_HOLE` under a limit of 20 MiB/s, and meanwhile sent 32 writes of 256 KiB into the range's end. A read and a write elsewhere took 25 s, in three runs of three.
Eight such writes were too few. 0.2.0 stalls as long, by T94.

## Cause

The waiting writes count against the disk's credit and its share of the agent's window (`Disk::is_full_unless`). So the agent reads no more from the disk's clients.

## Fix

Two cures were considered, and neither was built:

- Leave those writes out of the credit. But the share is at most 16 MiB, so a few more writes would do the same.
- Zero first the pieces that later writes overlap. That is the whole cure, but [the order of writes](../order-of-writes.md) rests on the rest of a zeroing being one range.

## Tests

`writes_that_wait_for_a_zeroing_leave_room_for_other_requests` is expected to fail.
