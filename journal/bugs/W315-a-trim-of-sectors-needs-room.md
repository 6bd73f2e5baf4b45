# W315: on full nodes, a trim that ends within a block can get ENOSPC

## Status

Open. It loses no data. Trims of whole blocks are never refused.

## How it showed

It is what is left of [H345](H345-a-clones-sector-trims-wedge-full-nodes.md) and [H346](H346-sector-trims-wedge-a-full-follower.md). C17 says that trims go on.

## Cause

A trimmed range reads as zeros, so the rest of the block must be stored anew, on two nodes. That takes room if a snapshot or a clone's base keeps the old block, or if one of the two has missed it.

## Fix

None is known. To skip the edge would leave data where zeros are promised. To store it once would put the block's other sectors at risk. To take the room anyway was H345.

## Tests

`trims_of_sectors_that_a_full_follower_lacks_succeed_without_snapshots` is expected to fail.
