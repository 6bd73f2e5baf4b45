# Reserve, then rejoin

**Status:** rejected. The rules of [letting a copy go](letting-a-copy-go.md) stay, with the additions below.

## Problem

A replica that is behind on a full node has many rules: when to ask what has changed, which patches to take, and when to be built anew. Six bugs were open between them: H28, H259, H372, H373, H401 and H402.

The plan was one rule. Each write carries its cost. The replica changes nothing until it has reserved all that it will need, and guests can't take that room.
It reserves what it has missed, *in place*. Failing that it reserves the volume's size with its own data counted as free, and erases that data, *anew*. No reservation takes a node past 88%.
A repair that had begun could then always finish, and would never ask about room. A first model agreed, but had no snapshots, bases, changes of members or map, and no guest wrote during a repair.

## Options

[`rejoin_model.rs`](../crates/sim/tests/rejoin_model.rs) adds those. It has two blocks and four changes, and catches four planted bugs.

| Added | Result |
| --- | --- |
| Snapshots, one clone's base, changes of members | It holds, in 178,256 states. A member that is new must read its copy again before an erasure |
| **A guest that writes during the repair** | **A repair that has begun can't finish.** The sources keep no version that has been replaced, so the state that was reserved for is gone. The present one is larger, and other guests have the rest of the node. The replica is left with no whole copy, even if it has erased one |
| Room for the map | It overflows. A replica that is needed for a majority must log trims whether or not it has reserved anything. So H28 stays |
| The line at 88% | A node between 88% and 92% can't reserve one missed write, though its guests have room. That is H373 for every write, and not only after a snapshot |
| Two clones of one base | Both would fit, and neither can begin, since neither frees the base alone |

The line could move to 92%. The guest could be outrun only if the sources kept a snapshot for the whole repair. Their overwrites would then need room, so one full node could cause ENOSPC on two others.

The design also needs a cost in every write's record. So today's rules would have had to stay beside it for as long as version 20 is served.

## Decision

Keep today's rules, and take one idea from the design: **a replica may take back the room that it has freed,** on any node that is not exhausted, since that raises no total.

- The store notes what a replica needed just before it got its gaps. From version 21 that outlasts a restart. [Reverts](bugs/W225-a-revert-undoes-a-trim-on-full-nodes.md) use the same figure.
- So a copy that is a quarter stale can catch up whatever other guests do, and asks for its changes without regard to the node's room (H402).
- The figure exists only if the gaps are missed writes. That tells them from what was lost with a drive (H373).
- All that is taken beyond the guests' room is bounded by one figure, `lendable_units`: up to 92% on a node that has room, and up to 97% on a full one (H401).

H259 and H372 have fixes of their own. [H28](bugs/H28-trims-outgrow-the-leap.md) and [H620](bugs/H620-clones-that-free-a-base-only-together.md) are open.

The simulator checks the account of room against a recount after every run. It catches a copy that takes the guests' room, and a reservation that outlives its gaps.

## What went wrong

- The first model looked for a stuck repair only while the volume stood still, which is just when none can be.
- We meant to delete about 600 lines, and added about 100.
