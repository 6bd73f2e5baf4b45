# T1503: a node with a narrow outgoing link keeps its targets

## Status

Fixed. It came with [the lanes](../urgent-messages.md), and was in no release.

## Who found it

An independent tester.

## How it showed

One node's outgoing link fell to 4 MB/s under a steady load. In 5 runs of 11 it was never judged sick, and writes waited for 11.5 to 13.3 s. With 0.4.0 its targets left in all 10 runs.

## Cause

A link's round trip is the lesser of TCP's and a heartbeat's. In a traced run BBR paced so well that TCP's was 12 ms, against the peers' latency of 7 to 11 ms. Heartbeats took 50 to 110 ms, and the node's own writes took seconds.
Only the queue that *peers'* writes meet was counted, and the way in was clear. So a node was condemned only if the first second of the fault happened to show it.

## Fix

The queue that a shard's own writes keep meeting now counts as its link's round trip (`outgoing_queue`, in `health/link.rs`). Three things bound it, and none needs a new constant:

| It is no longer than | So the shard is not blamed for |
| --- | --- |
| The queue on the best third of the paths in use, to two nodes or more, less what credit and losses explain | One peer's link, or a link that is only just full |
| The longest heartbeat's round trip, less that peer's own latency | Its followers' drives or CPUs |
| The time in which its paths move 2 MiB, as for a drive | Filling a fast link |

The first form counted the whole queue, and failed three scenarios. Two lossy nodes were put down to their round trips. And a link that was a quarter too small for one second lost its targets just as all nodes became distant, where the move took 14 s.

In five runs of the tester's case with that form, the targets left within 4 s, and the longest wait was 2.0 s. One run at 10 MB/s had 2.6 s. Three more, once credit's part was left out, had at most 2.2 s.

## What it cost

A node whose own load fills a link of about 1 Gbit/s or less may be judged sick, while its peers' links have room. Its targets then [move once](T2-bursts-move-targets.md).

## Tests

The scenario `targets_leave_a_node_whose_outgoing_link_is_narrow`, and `a_queue_of_its_own_writes_condemns_a_shard_only_if_its_link_is_why`.
