# H622: overwrites exhaust one of two full followers that are both behind

## Status

Open. It loses no data. It is what [H621](H621-overwrites-exhaust-a-follower-that-is-not-needed.md)'s fix leaves.

## How it showed

By reading, and then in the simulator. One node filled and missed 48 MiB. A second filled, and missed a write while the first had a little room again. The guest then overwrote the 48 MiB, and the first node used up its last room.
It can then take no overwrite of any volume, so those get ENOSPC wherever it is needed.

## Cause

Neither follower is in step, so both count as needed. An overwrite is logged once either has its blocks ([W531](W531-an-overwrite-beside-a-full-node-that-is-behind.md)), and is sent to both.

## Fix

None was built. The one that lacks the blocks could be spared until that write is committed, and then skip ahead. A write that fits only on it would have to wait for that, or each would hold up the other.

## Tests

`overwrites_take_no_room_on_a_full_follower_beside_another_that_is_behind_and_has_them` is expected to fail.

## A redesign

One [was modelled, and not built](../two-models-of-old-hangs.md).
