# H89: on a nearly full node, a rotten block kept a deleted snapshot's room

This bug is partly fixed.

## How it showed

Seed 118 of the store's wide model ended with a layer that never sank, on a node whose space was scarce.

## Cause

A row does not sink past [a rotten block](L53-sinking-freed-damaged-homes.md) until that is repaired. The repair needs no room, since the block has its home.

The seed failed because the model repaired nothing once space was scarce. A real shard goes on until a patch needs room.
But it then stopped its whole pass. So it had the bug too, whenever an earlier extent of that volume lacked a write that needed room.

## Fix

A replica that waits for room goes on to the extents that are only damaged. The model takes the patches that need no room, as a shard does.

## Tests

`a_replica_that_waits_for_room_still_repairs_its_damage` fails without the fix. `layers_sink_past_a_rotten_block_on_a_nearly_full_node` is the seed.

## Cost

None.

Still open: damage waits in an extent that also lacks a write that needs room (`damage_is_repaired_in_an_extent_that_lacks_room_to_catch_up` is expected to fail), and on a node with no room at all. Such a replica is full and behind, and so is moved or [dropped](../letting-a-copy-go.md).
