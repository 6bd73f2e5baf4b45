# T982: a full node hands its targets to a drained one

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

One node was drained, and another filled. Targets went to the drained node, though the third was well and had room.

## Cause

A target that leaves a full node takes any follower that has room and is not sick. Five mechanisms move targets, and none arbitrates (`core/src/replication/target/transfer.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

One chooser, which knows tenure, drains, sickness, load and lasting room, as for T981. It must not cause ENOSPC where two replicas have room.

## Test

The case [`full_node_hands_targets_to_a_drained_one`](../../crates/baton/tests/cases/full_node_hands_targets_to_a_drained_one.py) is expected to fail.
