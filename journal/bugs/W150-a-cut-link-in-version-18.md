# W150: at version 18, `can-stop` missed a cut link

It was what the fix of [W126](W126-can-stop-misses-a-cut-link.md) left, in a cluster that 0.1.0 founded and that has never been finalised.

## How it showed

The link between a volume's two followers was cut. `node can-stop` let the target's node stop, and the volume then waited (D8).

## Cause

No message of version 18 lets a follower say whom it misses, and no other may be sent until the cluster is finalised.

## Options

| Option | Verdict |
| --- | --- |
| Use the report's unused list, `alone` | A controller of 0.1.0 acts on that list. |
| Move the target to find out | That is what a drain does. A question must not. |
| Say no for every node that has a target | Nearly every answer would then be wrong the other way. |
| **Ask each follower how far the other has flushed** | Chosen. |

## Fix

Heartbeats carry each disk's flush mark, and version 18 can ask a shard for the marks that it has heard. The controller reads both followers' marks of each other, and commits the volume's present placement again, which changes nothing.
Both must flush that. If either's mark of the other then stands still for 1.5 s, the link counts as cut. Nodes that still run 0.1.0 answer this too.

## Tests

`a_target_may_not_stop_beside_a_cut_link_before_finalising` and `a_target_may_not_stop_beside_a_cut_link_between_old_nodes`, in `upgrade/members.rs`.

## Cost

At version 18, a check commits one small record for each pair of nodes. One pair of shards stands for its nodes, so a cut of a single port can be missed. No format changes.

## What a tester of the fix found

At version 18 a cut between followers was refused at once, with old and new nodes. At version 19 the answer was still yes 1 s after the cut, and no by 4 s.
