# W231: before finalising, `can-stop` and `drain` test no host's links and no large packets

It was what was left of [W215](W215-a-drain-strands-a-host.md) at versions 18 and 19.

## How it shows

A host reaches only one of a volume's nodes, or the link between the other two drops large packets. That node is allowed to stop, and the volume then waits for it. No data is lost.

## Cause

No message of those versions has a host speak to a follower, or a follower send much to another. No other may be sent until the cluster is finalised.

## Options

| Option | Verdict |
| --- | --- |
| Go by flush marks, as for [W150](W150-a-cut-link-in-version-18.md) | They travel in small packets, and never to hosts. |
| Move the target, and see whether the host's I/O goes on | It does, since the drained node relays it. |
| Say no whenever the links are untested | No rolling upgrade could begin. |

## Tests

`the_only_node_that_a_host_reaches_may_not_stop_before_finalising` showed it.

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). `upgrade::waiting::one_old_member_keeps_the_others_waiting_and_the_old_release_can_be_put_back` shows that.
