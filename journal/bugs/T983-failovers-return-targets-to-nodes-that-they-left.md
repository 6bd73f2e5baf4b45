# T983: failovers return targets to nodes that they left

## Status

Fixed, wherever Raft leaves a choice.

## Who found it

An independent tester.

## How it showed

A node was sick for 5 s, and later another was killed. Targets went back to nodes that they had left: up to 155 at full size. A sick node's all landed on one follower, and volumes stayed degraded.

## Cause

An election's ranks took no account of who had been the target. Nor of drains or room.
In the one run in which a sick node's targets all went to one follower, that follower [had none, and was alone in not being overloaded](../headroom.md#what-went-wrong). The volumes that stayed degraded were on full links, and were not traced.

## Fix

Each survivor asks [the chooser](../chooser.md) whether it is the favourite, and says so in its request for votes.

Only the longest log can win. So a volume whose last write had reached just the former target goes back to it. To avoid that, the failover would have to wait for the other replica to catch up, and it must never wait for a better node.

## What it cost

No message and no wait. In a cluster of three, the node that has never lost the targets gets more of them after a second fault.

## Tests

In the simulator, `a_failover_goes_back_to_no_node_that_the_target_has_left`, `a_failover_avoids_a_drained_node_but_never_waits_for_another` and `a_sick_nodes_targets_spread`.
In the case [`return_by_failover`](../../crates/baton/tests/cases/return_by_failover.sh) the sick node's 100 targets went 45 and 55 to the others, and none went back.

## What is left

The longer log still wins a failover, even on a drained node or a former target. That stays a known issue, with no marked test.
