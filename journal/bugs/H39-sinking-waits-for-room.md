# H39: a deleted snapshot's layer does not sink on a node that is over its capacity

## How it showed

Seed 1529 of the wide model's squeezed form ended with 47 MiB counted on drives with a capacity of 41 MiB. Both shards committed and took trims, but a layer never sank.

## Cause

A sink that must copy blocks waited for room in the log as a write does, which means room for all the homes that are owed. That node had lost a drive, and owed 79 slabs for the blocks that were on it, with 63 free.
Any node that loses more than it has room for is in that state.

## Fix

On an exhausted node, a sink may take any slabs but those of the two leaps, as write-back may. It owes no new home, and frees the units that it copies from.

A node that has no slab beyond those still sinks only the rows that need no copy.

## Test

`a_deleted_snapshot_is_freed_on_a_node_that_has_lost_more_than_it_has_room_for`, which fails without the fix. It takes the place of the seed, which other fixes have led elsewhere.

## Cost

None.

## Review

A tester only read the fix, and found nothing. Snapshots deleted on full nodes were freed in K17's runs, but those nodes had lost no drive.

A tester deleted a snapshot on a real node that had lost more than it had room for. No data was wrong, but the sink was not reached: **such a node is spared the log, never hears of the deletion, and stays full (H60).** That is older than this fix. The store's own test passes.
