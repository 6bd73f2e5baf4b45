# W937: snapshots take room that nothing shows

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

With a month of daily snapshots, a node counted far more room than its volume was said to occupy. `capacity` called a node's loss repairable, and the rebuild never ended. A revert was accepted without room, and never filled. ENOSPC came at 34%. A clone that had outlived its source was listed as taking nothing.

## Cause

A node's ledger also charges for the index, to bound its memory ([K8](K8-trims-of-an-empty-volume.md)). Plans, reservations and reports count in another way (`store/src/space/ledger.rs`, `store/src/index/volume/room.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Use the ledger's formula everywhere. Keep a bound on the index, but one that does not bite while memory is ample.

## Test

The cases [`snapshots_take_unshown_room`](../../crates/baton/tests/cases/snapshots_take_unshown_room.py), [`revert_accepted_without_room`](../../crates/baton/tests/cases/revert_accepted_without_room.py) and [`lone_clone_occupies_nothing`](../../crates/baton/tests/cases/lone_clone_occupies_nothing.sh) are expected to fail.
