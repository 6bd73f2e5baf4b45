# H99: clones stayed at two copies on half-empty nodes

A tester of the store found it in 0.2.0.

## How it showed

One of four nodes of 512 MiB was lost. Each held an image of 200 MiB once, for eight clones. Some clones were never rebuilt (C20). A removal waited likewise (O2).

## Cause

The planner asked for room for a clone's whole footprint, even of a shard that had its base. So did `status` and the capacity report. The nodes themselves already counted a base once.

## Fix

Shards report the bases that their replicas share, and targets report each clone's. A copy's `Size` leaves its base out wherever that is present or on its way.
The planner, the room that is kept for waiting volumes, `status` and the capacity report all go by it.

A base is kept once for each shard. So a clone that moves to a node goes to a shard that has its base, if there is one. Balancing still counts a clone in full, so that it can spread them again.

Version 19's reports have no place for this. There, once some volume waits for room, the leading controller lists each shard's replicas instead, once a minute.

## Tests

In `shared_images.rs`: `clones_of_a_large_image_are_rebuilt_on_half_empty_nodes_that_have_it`, and `a_node_with_clones_of_a_large_image_can_be_removed_as_the_capacity_report_says`.
`upgrade::room::clones_are_rebuilt_on_half_empty_nodes_before_finalising` has nodes of 0.2.0.

## Cost

Two fields in version 20's reports. At version 19 such a rebuild begins about 6 s later. The capacity report there still expected waits that never came (W330).

## What a tester of the fix found

Nine layouts, with up to seven images on nodes up to 87% full, were rebuilt or waited just as forecast. The data read back right.
