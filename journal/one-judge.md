# One judge for giving up a node or a drive

## Status

Current. It applies the rule of [letting a copy go](letting-a-copy-go.md).

## Problem

Four loops in the controller decided whether a node or a drive could go: one for revocations, removals and joins, one for write-offs, one for adding a drive, and one for rebuilds of the catalog.
Each had its own list of questions. None knew a learner from a voter ([L912](bugs/L912-a-learner-passes-for-a-voter.md)), and the rebuild's asked about neither votes nor remnants ([L913](bugs/L913-a-rebuild-gives-up-a-remnant.md)).

## Options

| For the judge | Verdict |
| --- | --- |
| Add the missing questions to each loop | The next question would be missed in the same way |
| **One judge, over a trait for who has what** | Chosen. The catalog and a rebuild's survey each implement it |

| For an absent node's remnants | Verdict |
| --- | --- |
| Suspect every absent node while a replaced volume is not erased | That is the usual state for long after a salvage. It also misses a deleted volume that was salvaged for its snapshots |
| Keep the lost disks on the roster while the remnant lasts | That flag also steers the planner, and decides whether a rebuild takes a volume for ended |
| Go by the source that the salvaged volume's log names | Precise, but it goes with that volume. Kept for catalogs that 0.4.0 has lost |
| **Deposit the catalog's records on the nodes** | Chosen. The rows and the deposits exist, so it needs no new version |

## Decision

`control/nodes/judge.rs` asks three things, whatever the call.

1. Is each volume's data whole elsewhere, once the other copies have been read?
2. If votes go too, do the members that are left keep a quorum? A node that is down counts, if it still has the member's disk.
3. May the node have a remnant?

## What went wrong

`has_ended` was used to ask the second question. It errs toward "not ended", which is safe for a deletion, and unsafe for a revocation.
