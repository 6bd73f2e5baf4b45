# T981: targets flapped between full nodes

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

Three equal nodes were full, and a VM went on writing and trimming. With no fault a volume had over 100 targets in a minute, even one that was only read.

## Cause

A target that lacked room handed over to any follower that had some at that moment. Full nodes cross that line by turns, whenever a little is freed.

## Fix

A node counts as a successor only once its room has lasted for a minute, or for 5 s if writes lack room at the target. After 5 s without room for writes, [any will do](W1170-a-full-target-starves-beside-a-hovering-node.md). While only that keeps the target from handing over, its writes wait and are not refused.

The hold-down goes by the node, and not by the volume: to flap, a target must go back to a node that was lately short of room. So it needs no memory that a handover would lose, and a first handover is as prompt as before.
The proposed hold-down was to grow. But writes may be refused for at most 10 s beside two nodes with room, which leaves it nothing to grow into.

## What it cost

If two followers get room and the target gets none, writes wait up to 5 s longer. A node can still get its targets back within a minute if writes need that, since a volume that lacks room may move every 5 s.
T982 and T983 wait for one chooser of targets.

## Tests

The first three stories of `hovering.rs`. Without the fix the first had 25 targets and the second five. The third guards against a hold-down that causes ENOSPC. The tester's case had no change of target in its minute.
