# Failover: single flight without a coordinator

**Status:** current.

## Problem

A three-second glitch makes 600 hosts report 8,000 volumes. If a report can create a target, each
new target breaks the other host's path, which is reported in turn. The usual cure is single flight:
a central service merges reports and replaces a target once per epoch. That stops the flapping, but
the storm still meets one queue, and failover stops when that service does.

## Options

These were settled by reasoning.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who replaces a target? | Its volume's replicas. A Raft term has one leader, which is all the single flight that safety needs. | A central service, as above. |
| Both survivors stand at once. | One that gets a pre-vote from a worse-placed replica (by log, then wholeness, then a hash) answers with its own pre-vote. That takes one round trip, and no timer. | Raft's random timeout is added to every stall. In a fixed order, the first may have the shorter log, and the second's 30 ms are paid too. |
| Idle groups | No group is ever ticked. When to stand and when to resend follow from changes among the peers. | Hibernation, which has given others ten-minute failovers. |
| The `raft` crate's interface | `Raft` itself, which sees only each entry's term and index. So protobuf never decodes anything from the network. | `RawNode`, whose `Ready` holds back committed entries until the leader's own flush, and every follower message behind its flush. |
| Confirming a read | A counter for each target, sent to the follower that last answered. | The library's ReadIndex rides on heartbeats to every follower, and its context must never be reused. |

## Decision

A host's report decides nothing. Elections are rare and quick (`replication/election.rs`):

- Liveness is a round trip per pair of shards. An idle volume has no timer and sends nothing.
- Two replicas elect only if both have lost the target, and have heard each other without a break
  for the last 400 ms. After a glitch of everything, the old target therefore has 400 ms to be heard
  again.
- A refused connection counts as loss at once, so a crash doesn't wait out the silence.

## What went wrong

Silence was the only sign of a lost target, so one that limped kept its role. [Health](health.md) adds a second.
