# H446: a clone that one of its nodes can't fill can't be reverted

A tester of the promises found it. Release 0.2.0 has it too.

## Status

Open. No data is lost.

## How it showed

One of three nodes was down when a clone was made. 70 s later the clone's revert still got 503, though both other replicas had filled at once (S4). Revoking the node did not help.
The wait lasts until the node returns, or its replica is rebuilt elsewhere. By reading, a full node or a hung drive does the same, and a deleted image keeps its room meanwhile.

## Cause

A volume has one origin, and a clone keeps it until every member has filled, even one that has lost its vote.

## Fix

Two cures were considered, and neither was built:

- Excuse a demoted member. That ends the pin, so a deleted image's copies are erased while the clone has only two. The one on the absent node may be all that could mend rot in those.
- Let a revert have an origin beside the clone's, and keep the pin. That changes the volume's state, and how the store tells which origin a gap belongs to.

## Tests

`a_clone_that_a_dead_node_has_never_filled_can_be_reverted` is expected to fail.
