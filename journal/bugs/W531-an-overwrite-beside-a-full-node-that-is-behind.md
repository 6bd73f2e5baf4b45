# W531: an overwrite gets ENOSPC beside a full node that is behind

## Status

Open. It loses no data. 0.3.0 has it too.

## How it showed

A tester of [parked writes](../parked-writes.md) found it. One node of three had filled, and the guest had written on: 1 MiB more in one run, and 60 in the others. Then a second node was killed.
An overwrite of a block that the full node had was parked, and got ENOSPC once the absence had lasted 30 s (D17). On 0.3.0 that took 3 s.

The same overwrite succeeded at once after a trim of 64 KiB elsewhere in the volume, but not after one of 4 KiB. It also succeeded on another disk, on which the full node had missed nothing.

## Cause

`Follower::has_room` lets a full follower take overwrites only while it is in step with the log. By reading, one that waits for room tries to catch up only once the volume has freed some.

## Fix

None yet. The trim shows that such a follower can take overwrites without the room for all that it has missed. It could be brought in step whenever it is needed for a majority.

## Tests

`an_overwrite_goes_on_beside_a_dead_node_and_a_full_one_that_is_behind` shows it.
