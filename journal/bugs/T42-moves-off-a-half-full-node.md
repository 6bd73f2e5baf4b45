# T42: replicas left a node that was half full

## Status

Fixed, in the test.

## Problem

`a_volume_that_cannot_be_healed_is_reported_and_holds_up_no_balancing` failed once at b66d51c7, beside a build and a benchmark on the same disk. Twenty more runs passed.
Two of the small node's three volumes with data had moved to the fourth node before the test killed that one. The controller's log was not kept.

## Cause

The test set a grace time of 3 s, and then restarted the small node to shrink it. A slower restart counts as a loss, and the controller rightly moves its replicas.

| Pause added to the restart | Where the three volumes were before the kill |
| --- | --- |
| 2.7 s | In place |
| 3.3 s; 4 s | On the fourth node: "n1 was away for too long" |

Those runs went on to pass, with no balancing at all, since the newcomer then replaced the fourth node. So they show the moves, and not the timeout.
The planner's other causes are ruled out by reading. Balancing is held down for 600 s. A node is starved only if its data and owed homes fill it, which a long log does not change.

## Decision

The test shortens the grace time only once it has killed the fourth node. It also asserts that nothing has moved before then.

## What went wrong

We guessed that the small node had been briefly short of room.
