# H41: reads of filling clones waited for a controller once their source had moved

## How it showed

A tester retired all three nodes of an image while its clones filled, and killed the controller as the move began. The move ended, and every read of an unfilled block hung.

## Cause

A clone borrows from the three shards that it last heard of. Only the reconciler told it of others, every few seconds, and the move did not wait for that.

## Fix

A volume with filling clones moves one replica at a time. Before each step its target must have the last one, and the clones are told of it. So a clone always knows of two shards that have a replica.
A clone that can't be told holds up that step, unless the replica's node is down or full. To need a controller it must then miss three such steps.

## Tests

`a_filling_clone_is_read_with_no_controller_though_its_source_moves_off_all_of_its_nodes`.

## Cost

Each step of such a move asks every filling clone. The removal of a running node waits while a clone of one of its volumes has no majority.

## Review

A tester reran both first cases: all 16 clones were read at once with no controller. With a clone that had no majority, the removal of a running node waited, as the cost says, and ended within about a second of the clone's return. Neither the command nor `status` says that the removal waits for that clone.
