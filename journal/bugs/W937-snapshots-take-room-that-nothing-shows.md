# W937: snapshots take room that nothing shows

## Status

Fixed where nodes have the same memory for their capacity. For a lone clone, that holds from version 22, since no earlier report has the figure.
Elsewhere each replica has a size of its own, and a target reports only one. Reporting rows apart from bytes would cure that. It has not been attempted, for lack of time.

## Who found it

An independent tester.

## How it showed

With a month of daily snapshots, a node counted far more room than its volume was said to occupy. `capacity` called a node's loss repairable, and the rebuild never ended. A revert was accepted without room, and never filled. ENOSPC came at 34%. A clone that had outlived its source was listed as taking nothing.

## Cause

A node's ledger also charges for the index, to bound its memory ([K8](K8-trims-of-an-empty-volume.md)). Plans, reservations and reports count in another way (`store/src/space/ledger.rs`, `store/src/index/volume/room.rs`).

## Fix

Rows have [one price](../row-price.md), which the ledger, a volume's size, what a snapshot holds, a revert's growth and the reservations all use. It falls as a node has more memory for its capacity.

A target says how many clones on its shard share a base, and `occupied_bytes` has an equal part of that.

## What it cost

A node with ample memory may use more of it for rows. See [the decision](../row-price.md#what-is-left) for what is still inexact.

## Tests

`store/tests/it/prices.rs` compares the ledger with volumes' sizes, with up to 128 snapshots. The cases `snapshots_take_unshown_room`, `revert_accepted_without_room` and `lone_clone_occupies_nothing`.
The store's model (`everything/accounts.rs`) compares the ledger, the reports, reservations and the forecasts of deletions and reverts. It catches the planted `SizesLeaveOutRows`.

`a_volume_says_what_it_takes_on_a_node_with_less_memory_than_its_target` is expected to fail.
