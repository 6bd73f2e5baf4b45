# W215: `can-stop` and `drain` say yes beside two kinds of broken link

## Status

Open. No fix has been tried.

## How it showed

A tester of membership cut a host off from both of a volume's followers. `status` listed no problem, and `node can-stop` and `node drain` let the target's node stop. Writes then hung (D8, O1, O10). 0.2.0 does that too.

The same happened when the link between the followers dropped only packets of over 1,500 bytes. That was not tried on 0.2.0.

## Cause

Since [W126](W126-can-stop-misses-a-cut-link.md), `check_spare_with` knows of the peers that shards report as lost. It never asks which nodes the owner's host reaches, and an idle link carries only small heartbeats.

## Fix

Untried: have hosts report the shards that they miss. A drain could also refuse if, after the move, the host needs the drained node as a relay, or the other follower has yet to take a long message.

## Tests

`the_only_node_that_a_host_reaches_may_not_stop` and `a_target_may_not_stop_while_no_large_packet_passes_between_its_followers`, in `racks.rs`. They ask only `can-stop`, whose rule a drain shares.
