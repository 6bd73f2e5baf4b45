# The simulator excuses only what a proof requires

## Status

Current.

## Problem

The simulator's operator ended any wait that a shard had named, if that shard's node had ever rebooted. So a needless wait passed, as long as it was reported.
Other excuses went by things that had happened at any time in the run.

## Options

| Option | Verdict |
| --- | --- |
| No operator at all | [L1](bugs/L1-old-disks.md) and [demotion](demotion.md) show that two waits can't be avoided. |
| Ask the replicas' own rule | A bug in the rule would excuse itself. |
| **Work each excuse out from the stores, at the moment that matters** | Chosen. It failed 7 of the first 2,000 seeds: one bug, and six gaps in the new rules. |

## Decision

| Judge | It now excuses only |
| --- | --- |
| Waits for an operator | A volume whose voters have no majority without those that are away, and those that may have forgotten a write. A voter may have only if it has rebooted since the last 3 s of calm, and makes a quorum with those that are away. `trust-disks` goes to such shards alone. |
| The same, after a salvage | That, and only if the frozen log is longer than every voter's. |
| A dead drive beside a reboot | Nothing. It had up to 21 s. |
| A demotion | A member that both survivors have missed since the target last heard from it, or that agreed to be built anew in the last 10 s. |
| A voter's removal | A member that was lost or expelled when the removal was proposed; and [T127](bugs/T127-a-new-target-removes-a-sound-voter.md), which is open. |
| A deletion that comes back | The loss of every disk that got it. Two must have logged it, and in a calm cluster a spare must have it too. A volume that was given up without its log must have lost two members. |
| An old disk that is not found out | One of which neither a peer nor the rebuilt catalog has a later mark. |

[`excuses.rs`](../crates/sim/tests/scenarios/excuses.rs) plants a bug or doctors a history beside the excuses for doubts, demotions, deletions and old disks.

## What went wrong

- A doubt beside a frozen member outlasts any calm (seed 412), even if a learner has that member's log (1211).
- A voter that is away may still count by the old side of a joint configuration (885, 1168).
- An old disk that is put back twice runs a member that was rightly removed (500), which an old disk did in 1865 too.

Each act of the operator still gets a fresh 10 s, as a node's return does. A write-off's last copy is still judged by whole copies, and not by blocks.
