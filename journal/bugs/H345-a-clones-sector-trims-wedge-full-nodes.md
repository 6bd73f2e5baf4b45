# H345: a clone's trims of sectors wedged full nodes, for every VM

## How it showed

A tester of room found it, on 0.2.0 too. On full nodes of 400 MiB, a clone made about 700 trims that ended within a block. Two nodes could then commit nothing. No volume's trim or deletion was answered until they restarted.

## Cause

The edge of such a trim is a write of one block. It needed no room if the volume had no snapshot and the block had data. But a clone's inherited block lies in its base, so each edge took a new unit of 64 KiB, out of the logs' reserve in the end.
A target that had missed the block took such units without limit too.

## Fix

An edge in an inherited block needs room, as one under a snapshot does (`target/need.rs`). Any other edge that takes a unit may do so only while the store has a spare slab. [H346](H346-sector-trims-wedge-a-full-follower.md) is the follower's part.

## Tests

`a_clones_trims_of_sectors_leave_full_nodes_their_last_room` fails without the fix. The tester's case and its control pass.

## Cost

No format or message has changed. On full nodes, such a trim gets ENOSPC ([W315](W315-a-trim-of-sectors-needs-room.md)).

## What a tester of the fix found

Six clones on full nodes made 3,840 trims of sectors. All got ENOSPC within 0.4 s, the data was intact, and nothing wedged.
