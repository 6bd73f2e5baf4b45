# H89: on a nearly full node, a rotten block kept a deleted snapshot's room

## How it showed

Seed 118 of the store's wide model ended with a layer that never sank, on a node whose space was scarce.

## Cause

A row does not sink past [a rotten block](L53-sinking-freed-damaged-homes.md) until that is repaired. The repair needs no room, since the block has its home.

The seed failed because the model repaired nothing once space was scarce. A real shard goes on until a patch needs room.
But it then stopped its whole pass. So it had the bug too, whenever an earlier extent of that volume lacked a write that needed room.

## Fix

A replica that waits for room goes on to the extents that are damaged. Of a patch that it has no room for, it takes the blocks that replace damaged ones in place (`repairs_in_place`), and closes no gap. The model takes the patches that need no room, as a shard does.

## Tests

`a_replica_that_waits_for_room_still_repairs_its_damage` and `damage_is_repaired_in_an_extent_that_lacks_room_to_catch_up` fail without the fix. `layers_sink_past_a_rotten_block_on_a_nearly_full_node` is the seed.

## Cost

A damaged extent that also lacks writes is fetched whole, and most of the patch is dropped.

A node with nothing left but its logs' reserve stores no patch, as it takes no overwrite. Such a replica is moved or [dropped](../letting-a-copy-go.md).

## What a tester of the fix found

Rot on a full node gave no wrong read, and left no layer unmerged. That the new path ran was not confirmed. The changed tests are as strict.
