# W150: at version 18, `can-stop` misses a cut link

This bug is open. It is what is left of [W126](W126-can-stop-misses-a-cut-link.md), in a cluster that 0.1.0 founded and that has never been finalised.

## How it shows

The link between a volume's two followers is cut. `node can-stop` lets the target's node stop, and the volume then waits. No data is lost.
`node drain` does refuse, since it asks again after the target has moved. `status` shows the cut only as other volumes that are degraded.

## Cause

No message of version 18 lets a follower say whom it misses, and no other may be sent until the cluster is finalised.

## Options

| Option | Verdict |
| --- | --- |
| Use the report's unused list, `alone` | A controller of 0.1.0 acts on that list. |
| Move the target to find out | A question must change nothing. That is what a drain does. |
| Say no for every node that has a target | Nearly every answer would then be wrong the other way. |

## Tests

`upgrade::members::a_target_may_not_stop_beside_a_cut_link_before_finalising` is expected to fail.
