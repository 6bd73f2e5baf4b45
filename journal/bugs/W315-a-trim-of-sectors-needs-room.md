# W315: on full nodes, a trim that ends within a block got ENOSPC

## Status

Fixed from version 21. Until a cluster is finalised it is [a limit](../../docs/LIMITS.md#space), since version 20 has no record for the cure.

## How it showed

It is what was left of [H345](H345-a-clones-sector-trims-wedge-full-nodes.md) and [H346](H346-sector-trims-wedge-a-full-follower.md). C17 says that trims go on.

## Cause

A trimmed range reads as zeros, so the rest of the block was stored anew, on two nodes. That takes room if a snapshot or a clone's base keeps the old block, or if one of the two has missed it.

## Fix

Where room may be short, the target logs [a mask of the zeroed sectors](../sector-masks.md), and no data.

It was first only narrowed, by a discard granularity of 4 KiB. That stays, since it saves reads and memory. Linux takes it as a hint: `blkdiscard` still sends sectors.

## Tests

`trims_of_sectors_that_a_full_follower_lacks_succeed_without_snapshots` and `trims_of_sectors_go_on_under_a_snapshot_and_in_a_clone_on_full_nodes` fail without the fix. `a_full_cluster_trims_sectors_under_a_snapshot…` has real processes. The simulator's judge no longer accepts ENOSPC for any trim at version 21.
The store's model of three replicas makes masks among snapshots, reverts, rewinds, gaps, rot and power cuts. It catches two planted bugs, and the simulator's seeds catch one of them.

## What a tester found

On real processes, most requests were trims and writes of sectors in a few hundred blocks. They ran beside snapshots, clones, reverts, migrations, incremental backups and a standby, while nodes were killed and cut off. Every read was right, and at 92% full no trim got ENOSPC. Salvages were not tried.
