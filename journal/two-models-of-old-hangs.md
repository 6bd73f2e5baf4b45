# Two designs that would each end four old hangs

**Status:** modelled, and not built. Nobody but their author has read the models.

## Problem

Eight known issues have two causes. A write is logged on a stale heartbeat, and a full follower then can't take it (H215, H216, H622, T100). And a rebooted replica can get a log's end only from a target (T126, T170, T172, T230).
A mistake in either cure loses writes, so each was modelled first. Both models show today's hang, and catch three planted bugs.

## Options

### Room that followers grant first

[The model](../crates/sim/tests/grants_model.rs) has one volume, three writes and a window of two.

| Design | Outcome |
| --- | --- |
| A grant from one follower | It ends H215, if grants outlast epochs and nothing else takes their room. H216 and T100 stay: the follower that granted the room is the one that has died, or is the new target |
| A grant from both | One full node stops every write, which breaks a promise that holds today |
| No grants, and a window's room that each node keeps for inherited writes | It ends all three for one election. A second hangs again if no trim has refilled that room. It needs no message, but 4 to 15 MiB for each replica, which small nodes don't have |

H622 is about which follower is sent an overwrite, and is not in the model.

### Copying a log's end from any voter

[The model](../crates/sim/tests/log_copy_model.rs) has three voters, three epochs, two entries, two reboots and one disk that goes back: 5.3 million states.

No write is lost, and two nodes that flush can always elect a target, which ends T126. A copy must be judged by its last stamp when it arrives, and its taker must enter that stamp's epoch.

The model has no change of members, and takes a doubt's two rounds of questions for one step. T170 and T172 are about the first, and the second round exists for a race that one step hides. T230 needs an answer from a node that can't flush, and no copy.

## Decision

Neither is built. Grants would take about 800 lines to end one bug of the four. The reserve is the better design, and is the one to try next.
Copies are shown safe only where they end one bug of the four, and need a new message that changes logs outside Raft's own rules.

## What went wrong

Two counterexamples were the model's own. Its targets sent appends before they had logged an entry of their epoch, and its rebooted replicas asked only once, though the longest log could go back afterwards. The product does neither.
