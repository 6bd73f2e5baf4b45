# H402: a replica that was already full never hears of some trims

This bug is open. It is the part of [H370](H370-catch-up-stops-before-the-trims.md) whose fix was undone, since that caused [L285](L285-a-full-replica-gives-up-a-whole-copy.md).

## Cause

A full node is spared the log, so it misses the trims that come while it restarts. It asks for them only if over a quarter of its copy is stale. A clone's size counts all of its base, so trims of the image never show.
The replica keeps its old copy and its vote, but stays behind until the node gets room (C20).

## Options

To ask regardless was tried, and was L285. To ask whenever all would just fit leaves no slack for guests that take the room first. For a clone, the target would have to tell how much of the base it still needs. That was not built.

## Test

`a_full_replica_takes_the_missed_writes_that_let_its_base_go` is expected to fail.
