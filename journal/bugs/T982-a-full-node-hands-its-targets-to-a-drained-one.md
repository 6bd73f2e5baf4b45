# T982: a full node hands its targets to a drained one

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

One node was drained, and another filled. Targets went to the drained node, though the third was well and had room.

## Cause

A target that left a full node took any follower that had room and was not sick. Only controllers knew of drains.

## Fix

Each shard takes the drained nodes from its directory, and [the chooser](../chooser.md) ranks them below any replica that can serve. A full target goes to one only if writes lack room, and no other replica has taken over for 5 s or is fit to.

## What it cost

Up to 5 s, where the drained node is the only way out.

## Tests

`a_full_node_hands_no_target_to_a_drained_one` and `no_hold_down_costs_a_write_beside_two_nodes_whose_room_has_lasted` in the simulator, and the case [`full_node_hands_targets_to_a_drained_one`](../../crates/baton/tests/cases/full_node_hands_targets_to_a_drained_one.py).
