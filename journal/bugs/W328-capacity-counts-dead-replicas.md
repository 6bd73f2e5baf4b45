# W328: the capacity report counted a dead node's replicas and room

## How it showed

A tester of upgrades killed a node. `capacity` still called the loss of another `repairable`, though that left volumes with no majority (D11, D28). `FREE` included the dead node. 0.2.0 has it too.

## Cause

Only the nodes that were asked about counted as gone.

## Fix

Nodes that are down or revoked are lost in every question, and their own rebuilds are booked. A drained node is still expected back. A node that takes no replicas has no `FREE`.

## Tests

`a_dead_node_has_no_vote_and_no_room` and `a_dead_nodes_rebuild_takes_room_from_the_next`.

## Cost

None.

## What a tester of the fix found

The first case passes. Hung nodes were still counted (W355).
