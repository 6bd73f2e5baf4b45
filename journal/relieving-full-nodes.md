# Relieving full nodes

**Status:** current, but for what fits on a destination, which [the account of room](room.md) now decides.

## Problem

One full shard stopped all balancing, for good. A full shard is sent no writes, so its volumes stay
degraded. The controller balanced only while no volume in the cluster was degraded. Seen at 571e0bb:
one node at 100%, two at 0%, and no move in a minute.

That rule was one of six by which a volume that could not be healed held up others:

| Rule at 571e0bb | Who waited for ever |
| --- | --- |
| Balance only while no volume is degraded or unavailable | The whole cluster, for any such volume |
| Balance only while no move is under way | The whole cluster, for any stuck move |
| Balance only a volume that is whole | A full node's own volumes |
| A move holds one of its destination's 8 slots until it ends | Every rebuild to a shard with 8 stuck moves |
| Each round starts with a shard's first volumes | The rest, if the first 8 had no target |
| Only a lost shard changes a move under way | A move whose destination filled up |

Nothing told the operator. `baton status` said that degraded volumes "catch up by themselves".

It was missed for three reasons. The one test of a full node balanced at 40%, and filled the cluster
only afterwards. The simulator ran an imitation of the controller, which never balanced. And the
decisions were interleaved with catalog and network calls, so no unit test could reach them.

## Options

1. Leave the full shard's volumes out of the count of degraded ones. That mends one rule of six. Among
   400,000 volumes, some other is always degraded.
2. Give each move a deadline. A copy of 500 GB takes hours and one of 1 GB takes seconds, so no one
   deadline fits. To give up a rebuild also mends nothing.
3. Have no cluster-wide condition but the hold-down. Judge each volume by its own replicas, and count a
   move against a limit only while it gets on.

## Decision

The third, in [`plan/moves.rs`](../crates/plan/src/moves.rs), which has no I/O.
[OPERATIONS.md](../docs/OPERATIONS.md#when-replicas-move) lists the causes and limits.

- **A node over 90% is relieved at once,** hold-down or not. Removal and balancing may use only half of
  a shard's slots, so it never queues behind them. It sheds until it will be under 90%, counting the
  bytes that are on their way out.
- **A move holds a slot only while it copies.** It loses the slot when its target has been silent for
  5 s, when its destination is down or full, or when that shard has fetched nothing for 30 s.
- **A destination must fit the volume.** Space is compared between whole nodes, since a node's shards
  may share one pool. Shards are compared only for a move within a node.
- **Each volume is looked at in a task of its own,** so one with no target delays no round. A round
  reads at most 128 pages of 64 volumes for each cause, from the shards that have waited longest.
- **A stranded volume is found by asking the planner's own question:** is there a place for this
  replica? Any controller can answer, and nothing is stored. `status` asks about the 50 degraded
  volumes that it lists, so beyond 50 its count is an estimate.

The planner's tests run it over an outline of a cluster. Random fleets lose, fill, remove and gain
nodes. Each must come to rest, with every volume of two copies either healed or reported.

## What went wrong

The first planner shared one count of picks among all shards, to save asking about volumes that would
find no slot. Seed 29 of the random fleets showed the old bug in a new place. One shard's volumes, too
large to go anywhere, took every pick in every round, and hid a small one on the next shard. Each page
now has its own count.

A run of 2,400 seeds found two more. A volume was not reported if its node was both full and being
removed. And a volume kept off a shard where it had once found no room for 30 minutes, even if that
was the only place for its third copy. That is now 5 minutes, during which it is degraded but not
reported as stranded.

A full node still gets no relief from a volume whose third replica is lost with no replacement. A
target keeps an old replica until three others are current.
