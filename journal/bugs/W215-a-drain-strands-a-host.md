# W215: `can-stop` and `drain` said yes beside two kinds of broken link

A tester of membership found it. 0.2.0 has it too.

## How it showed

A host was cut off from both of a volume's followers. `node can-stop` and `node drain` let the target's node stop, and writes then hung (D8, O1).
The same happened when the link between the followers dropped only packets of over 1,500 bytes.

## Cause

Since [W126](W126-can-stop-misses-a-cut-link.md), the check knew of the peers that shards report as lost. But the links that a volume needs after a stop are idle before it.
One between followers carries only small heartbeats, and one from a host to a follower carries nothing.

## Options

| Option | Verdict |
| --- | --- |
| Have hosts report the shards that they miss | A host doesn't know, since an idle path has no messages. |
| Send a full packet on every link every few seconds | Half a million connections would carry gigabytes a second, and a recent fault would still be missed. |
| **Test the links when the question is asked** | Chosen. |

## Fix

The controller has the members test each such link with a probe of 10 KiB, which the far shard sends back (`nodes/link_tests.rs`). Only a probe that was sent during the call counts.

- The voters that stay must pass one between them. That includes the target, whose link to an idle follower may be as broken.
- Each host that owns the volume, is offered it, or reads a snapshot of it must reach one of those voters.
- A host that reaches the stopping node no better, or doesn't answer, holds nothing up. Otherwise one dead host would block all maintenance. So a host that is cut off from every controller too can still be stranded.

Older versions have no such message: see [W231](W231-no-probes-before-finalising.md).

## Tests

`the_only_node_that_a_host_reaches_may_not_stop` and `a_target_may_not_stop_while_no_large_packet_passes_between_its_followers`, in `racks.rs`.

## Cost

A new command and message in version 20. Each call sends 20 KiB over each link that it tests. A link that passes no probe in 1.5 s counts as cut for that call.
