# W940: one full node bars every creation

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

With one node of three full, no volume could be created or restored. With that node dead, both worked.

## Cause

Placement does without a node that is down, but not without one that is full (`plan/src/placement.rs`).

## Fix

If no three shards with room will do, two that are up and have room are enough. The third goes on a full one, and is not the first target. That holds for clones too.

A clone that does not fit on a node under 90% is still refused. To allow it was tried, and let a clone take the room that a rebuild had been promised.

## What it cost

The volume is degraded once its third replica falls behind, and a clone keeps its snapshot until that has filled. A full node gets more replicas to catch up on.

## Tests

`one_full_rack_of_three_is_done_without_and_two_leave_no_room`, `a_clone_is_made_beside_one_full_node_of_three`, and the case `no_creation_beside_a_full_node`.
