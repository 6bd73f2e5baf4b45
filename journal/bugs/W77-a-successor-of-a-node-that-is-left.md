# W77: a salvage gave no warning, if the replaced node was one that the volume was leaving

## How it showed

A tester of [W72's fix](W72-a-successor-answers-for-the-old-machine.md) replaced a node in the middle of a move from it. Two owners wrote, as there.

## Cause

That fix looked only at the placement, which has the move's end.

## Fix

It looks at every shard that should hold a replica.

## Tests

`a_salvage_takes_no_successor_for_a_node_that_the_volume_is_moving_from` failed without the fix.

## Cost

As W72's.

## Review

A tester reran the case. The salvage is refused, and names the replaced node.
