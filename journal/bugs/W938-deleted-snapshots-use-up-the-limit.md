# W938: deleted snapshots use up the limit

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

With one node of three down, an image was cloned as Cinder does it: snapshot, clone, delete the snapshot. After 128 clones it could have no more snapshots or backups. Also, a revert never ended beside a node that was 89% full.

## Cause

A clone's or revert's copying waits for every replica, and its snapshot counts until then (`core/src/replication/target/filled.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

When the limit would refuse a snapshot, end the oldest copyings that a majority has completed, as for [H446](H446-a-clone-waits-for-a-dead-node.md). Excuse a revert's replica once it stops for room, as for [H772](H772-a-revert-waits-for-a-node-that-is-just-full.md).

## Test

The cases [`deleted_snapshots_use_up_the_limit`](../../crates/baton/tests/cases/deleted_snapshots_use_up_the_limit.py) and [`revert_beside_a_node_at_89`](../../crates/baton/tests/cases/revert_beside_a_node_at_89.sh) are expected to fail.
