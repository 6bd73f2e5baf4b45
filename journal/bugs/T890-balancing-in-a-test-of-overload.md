# T890: balancing moves targets in a test of overload

## Status

Closed. The test was out of date.

## How it showed

`overload_is_pushed_back_and_changes_no_target` failed once, on a machine at a load of about 60. Three of n3's 16 targets were handed over, once each, presumably for balance: the history can't tell that from other handovers, and the logs were not kept. No promise was broken.

## Cause

The test is older than [balancing by headroom](../headroom.md). It offers 2 s of load, which three nodes need 10 to 40 s to work off. That is long enough for balancing, which acts once a node's delay has been 1.75 times a follower's for six seconds.

In two other runs each shard held about 90 to 200 requests, and one's delay was up to twice another's. In the last second of one, a node still had its backlog, with a delay of 122 ms, while the other two were idle.
Either could last for six seconds in a slower run. We don't know which did.

## Options

- **Forbid a taker that holds over about 100 requests.** That would not cover the idle takers at the end, to which targets should go. And by our estimate it is near what good nodes hold at 600,000 IOPS.
- **Let the test allow handovers.** Chosen. At most a third of the targets may move, none may go back, and any other reason in a volume's history fails it.
  By itself that is looser. So a second test runs the same load with no controller, and allows no change at all.

That an even overload moves nothing is still tested, in the planner's model and in the simulator. Real nodes are never quite even, so a long overload may move a few targets.
