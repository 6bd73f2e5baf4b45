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

At first a node counted as a successor only once its room had lasted, or [writes had lacked room for 5 s](W1170-a-full-target-starves-beside-a-hovering-node.md). That still let a volume move every 5 s.

[The chooser](../chooser.md) now also remembers the nodes that a target has left. It goes back to one within the hold-down only when it has been full for 5 s, writes lack room, no other replica can take it, and the room there has lasted for 9 s.
If that room keeps coming and going, writes must have lacked room for 10 s without a break, which doubles with each return up to 160 s.

## What it cost

If two followers get room and the target gets none, writes wait up to 5 s longer. If the room of both keeps coming and going, and both are held down, writes are refused until the longer wait is over.

## Tests

The first three stories of `hovering.rs`. Without the fix the first had 25 targets and the second five. The third guards against a hold-down that causes ENOSPC. `targets_rest_on_nodes_that_hover_at_full_under_writes_and_trims` has no fault at all, and `targets_that_chase_room_are_caught` puts the bug back. The tester's case had at most one change for a volume in its minute.
