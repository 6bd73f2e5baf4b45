# H39: a deleted snapshot's layer does not sink on a node that is over its capacity

This bug is open.

## How it showed

Seed 1529 of the wide model's squeezed form ended with 47 MiB on drives with a capacity of 41 MiB. Both shards committed and took trims, but a layer never sank. The other 997 seeds of that sweep passed.

## Cause

By reading, and not traced: a sink that must copy blocks waits for room in the log, and such a node has none until something else is freed.
The seed passes on a build from before the last fixes of H3, H28 and K8. That rule is older than those, and any change moves a seed's course, but it has not been shown that they play no part.

## Fix

None was tried, for want of time. A sink could use the slabs that write-back may, since it ends by freeing more than it takes.

## Tests

`a_deleted_snapshot_is_freed_on_a_node_that_holds_more_than_its_capacity`, which may fail.

## Cost

None.

## Review

Not yet reviewed.
