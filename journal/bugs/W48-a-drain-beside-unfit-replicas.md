# W48: a drain was allowed though the replicas that stayed could not commit

## How it showed

A tester drained and stopped the target's node while one of the others had a dead drive, or was full, or while those two could not reach each other. The drain exited with 0, and I/O was then held or got ENOSPC.

## Cause

The check took the present target's word that they were current. An idle volume's replicas are, whatever ails their nodes, and that target can't tell whether they reach each other.

## Fix

A node that has a failing drive, can't commit or is full does not count. Full ones do count for a volume that takes no writes anyway, so that they can be restarted with more room.
Once the targets have left, the command asks again, and so has the new targets' word. If that is refused, it exits with 4 and the node stays drained. A caller of the API should repeat its call likewise.

## Tests

`a_drain_does_not_count_on_a_node_that_cannot_commit`, `…on_a_full_node` and `…on_nodes_that_cannot_reach_each_other`.

## Cost

A drain takes about a second longer, and more are refused.

## Review

A tester reran the three cases, and added a hung drive and a follower that was cut from its target. Each drain was refused. It was allowed with no fault, and after an emptied node had caught up, and writes then went on.
