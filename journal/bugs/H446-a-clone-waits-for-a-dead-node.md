# H446: a clone that one of its nodes can't fill can't be reverted

A tester of the promises found it. Release 0.2.0 has it too.

## Status

Fixed.

## How it showed

One of three nodes was down when a clone was made. 70 s later the clone's revert still got 503, though both other replicas had filled at once (S4). Revoking the node did not help.
The wait lasts until the node returns, or its replica is rebuilt elsewhere. By reading, a full node or a hung drive does the same, and a deleted image keeps its room meanwhile.

## Cause

A volume has one origin, and a clone keeps it until every member has filled, even one that has lost its vote.

## Fix

| Option | Verdict |
| --- | --- |
| Excuse a demoted member | That ends the pin of every such clone, so a deleted image's copies are erased while the clone has only two. |
| Let a revert have an origin beside the clone's | That changes the volume's state, and how the store tells which origin a gap belongs to. |
| **End the fill when a revert comes,** if a majority has been filled and whole for 3 s | Chosen. Only a clone that is reverted lets go early, and it then has two fresh copies, as any write does that is made meanwhile. |

The controller first sends a revert that has no generation, and so only ends the fill. It then counts the room for the real one ([W225](W225-a-revert-undoes-a-trim-on-full-nodes.md)).

## Tests

`a_clone_that_a_dead_node_has_never_filled_can_be_reverted`.
`a_revert_ends_a_fill_that_waits_only_for_a_dead_node` runs through a real controller.
