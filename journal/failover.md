# Failover: single flight without a coordinator

## The problem

A three-second glitch makes 600 hosts report 8,000 volumes. If a report can create a target, each
new target breaks the other host's path, which is reported in turn. The usual cure is single flight:
a central service merges reports and replaces a target once per epoch. That stops the flapping, but
the storm still meets one queue, and failover stops when that service does.

## The choice

Reports decide nothing at all. A volume's three replicas are a Raft group, and a term has one
leader, which is all the single flight that safety needs. What is left is to make elections rare
and quick (`replication/election.rs`):

- Liveness is a round trip per pair of shards. An idle volume has no timer and sends nothing.
- Two replicas elect only if both have lost the target, and have heard each other without a break
  for the last 400 ms. After a glitch of everything, the old target therefore has 400 ms to be heard
  again.
- A refused connection counts as loss at once, so a crash doesn't wait out the silence.

## Split votes

Both survivors notice a crash at almost the same moment, for thousands of volumes. Raft's answer, a
random timeout, would be added to every stall. We considered a fixed order instead (the first
successor stands at once, the second after 30 ms), but the first may have the shorter log when the
target dies under load, and then those 30 ms are paid too.

What we do: both stand at once. A replica that gets a pre-vote from a worse-placed one (by log, then
wholeness, then a hash that spreads targets) answers with its own pre-vote and not with a ballot.
Whichever notices last resolves the matter in one round trip, with no timer.

## Using the `raft` crate without its clock

Hibernating groups is where others have had ten-minute failovers, so we don't hibernate: no group is
ever ticked. The library decides terms, votes, log matching and commitment. When to stand and when
to resend are ours, driven by changes among the peers. We use `Raft` directly and not `RawNode`,
because `Ready` holds back committed entries until the leader's own flush, and holds every follower
message behind its flush. The library sees only each entry's term and index; records and payloads
stay in our own log, so protobuf never decodes anything from the network.

Its ReadIndex is not used either. It rides on heartbeats to every follower, and its context must
never be reused. A counter per target, sent to the one follower that last answered, does the same
job in a few lines (`target/queries.rs`).
