# W938: deleted snapshots use up the limit

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

With one node of three down, an image was cloned as Cinder does it: snapshot, clone, delete the snapshot. After 128 clones it could have no more snapshots or backups. Also, a revert never ended beside a node that was 89% full.

## Cause

A clone's or revert's copying waits for every replica, and its snapshot counts until then (`core/src/replication/target/filled.rs`).

## Fix

When a volume is at its limit of snapshots, the controller ends the 16 oldest fills from deleted ones, as [H446](H446-a-clone-waits-for-a-dead-node.md) does for a revert. A target agrees only if a majority has been filled and whole for 3 s.
A new clone does the same at the limit of pins.

A voter whose revert has stopped for room now says so to its target, as one does whose repair has. The revert goes on without it after the same 3 s.

## What it cost

A clone whose fill is ended so has two copies until its third node is back, and its source may be erased meanwhile.

## Tests

The cases `deleted_snapshots_use_up_the_limit` and `revert_beside_a_node_at_89`. The limit of pins has none.
