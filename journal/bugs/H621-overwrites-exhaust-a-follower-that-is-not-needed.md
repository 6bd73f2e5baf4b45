# H621: overwrites exhaust a full follower that is not needed

## Status

Fixed. It lost no data.

## How it showed

By reading, during [W531](W531-an-overwrite-beside-a-full-node-that-is-behind.md)'s fix, and then in the simulator. One node filled and missed 48 MiB. A second filled later, and had it all. The guest overwrote that data, and the first node used up its last room.
It could then take no overwrite of any volume.

## Cause

A full follower counted as needed whenever no majority had room for new data. But such a volume takes only overwrites, and the other two had room for those.

## Fix

One that waits for room is needed only if no majority has room for an overwrite.

If both followers are full and behind, both are sent a write that either has room for. That is [H622](H622-overwrites-exhaust-one-of-two-followers-that-are-behind.md).

## Tests

`overwrites_take_no_room_on_a_full_follower_that_the_other_two_can_do_without` failed without the fix.
