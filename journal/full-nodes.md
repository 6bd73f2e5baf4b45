# Where a full node's CPU and operations go

## Status

Current. **The cost has been explained, and not cut.** The twin below lacked `size_divisor`, which [makes most of the difference](steady-write-back.md).

## Problem

[`full.toml`](../workloads/full.toml) is the main job on nodes that are 80% full of clones and rolling snapshots. Its twin has the same load on empty nodes. A request costs twice the CPU there, and a write seven times the operations.

These are all the runs, on 32 cores in memory. None had an error, ENOSPC or a violation. "Waited" is the time that the machine's CPUs waited for their host.

| | Write p99, ms | Longest stall, ms | IOPS per busy core | CPU s: nodes, agents, controller | Operations for a write | Device bytes written | Waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2d836a9a: full | 2.4 | 30 | 823 | 440, 76, 23 | 21.7 | 3.12 | 100 |
| Its twin | 2.4 | 17 | 1,691 | 208, 53, 2 | 3.1 | 1.32 | 3 |
| c6e5d57a: full | 3.7 | 177 | 715 | 500, 92, 28 | 22.0 | 3.51 | 115 |
| Its twin | 11.2 | 41 | 1,574 | 214, 66, 2 | 3.1 | 1.32 | 156 |
| Full again | 6.9 | 43 | 714 | 499, 95, 28 | 21.9 | 3.48 | 286 |

The first pair meets the goal of a p99 within 1.5 times the twin's. The others' machine was too disturbed to say.
The agents' and the controller's excess is for 24 snapshots a second, each exported, sampled and deleted. A day lasts 6 s here.

### The operations

A throwaway patch counted them on a quarter of the workload: three nodes of one shard, with no events, on a busy machine. A write has two blocks on average, and three replicas. The CPU is from a profile of the same, and the kernel's part of each operation has a row of its own.

| For each write | Operations | Blocks | Share of the nodes' CPU |
| --- | --- | --- | --- |
| Promotion: reads of cells; writes to homes; flushes | 3.4; 3.4; 0.6 | 3.6; 3.6 | about 10%, with the next |
| Merges' reads of pages | 0.5 | 0.5 | |
| Write-back: reads of the log; writes; flushes | 0.7; 2.8; 0.5 | 6.1; 4.9 | 9% |
| Folding: reads of pages; writes; flushes | 1.4; 1.3; 0.4 | 1.4; 1.9 | 4% |
| Commits | 2.5 | 7.8 | 3% |
| Checkpoints, which ride on those | | 2.1 | 8% |
| Guests' reads; their pages | 0.6; 0.4 | | |
| The benchmark's samples of snapshots | 0.5 | | |
| Marks; roots; the scrub | 0.4; 0.2; 0.2 | | |
| The pool's account; freeing | | | 3%; 2% |
| io_uring, its worker and tmpfs | | | 19% |
| The network and the protocol | | | 22% |

So a block that is written under a snapshot moves three times: to the log, to a cell, and a week later to its home. Its row's page is written 3.6 times. No function has over 2% of the CPU, but for copies and the kernel's wake-ups.

The workload overstates two things. Its working sets are scattered runs of 1 MiB, so each chunk has one row: no page is shared, and a checkpoint's record has 174 bytes where a dense volume's has about 400. Its segments are 1 MiB, so write-back flushes eight times as often.

## Options

| Option | Result |
| --- | --- |
| New cells in fresh units, while under a tenth are idle (a3fe0e39) | Write-back's writes went from 2.81 to 2.79, and the nodes were 3 points fuller. We think that idle cells pass the limit as a day expires, and that filling them keeps those units from ever emptying. Removed in 2d9d3ec1. |
| No upkeep for a write that is only owed room (2c51d16a) | The pool then learns of a home up to 2 ms late, which three tests forbid. Undone in 9a0d2daf. |
| **One record for a row's promotion, and a flush for each drive less often** | Records went from 3.4 to 0.4, and flushes from 0.56 to 0.13. |
| **A write noted for write-back once, not twice; no copy of groups for a checkpoint; a shorter walk for busy space** | The profile gave the last two 3% together. Not timed by themselves. |
| **Merges in bursts, and four promotions in flight for each drive** | Not timed by itself. |
| Leave a block loose if the next snapshot has replaced it too | Perhaps a third of the promotions, but a deletion would no longer free what it says. Not built. |
| A unit of cells for each volume | Days would free whole units, but a batch has few blocks of any one volume. Not built. |

## What went wrong

**Together these gained nothing that the runs show.** The same build [checkpoints a large index twice as often](packed-index.md#a-second-measurement), which this workload emulates. That explains the 0.37 more device bytes, and by the profile costs 8% of the CPU.
The nodes' CPU over the twin's rose from 2.1 to 2.3. The two were not measured apart, and the second machine was slower: its agents took over a fifth more CPU in both workloads.

## What stands in the way

The three moves, which are 12 of the 22 operations with the merges' reads, and the pages that follow each. No small change removes one.
Copying the *old* block out to a cell at write-back would cost the same moves at once. But it needs no merge or promotion, writes each page once, and leaves snapshots' rows cold, so that they could leave memory. It changes layers, rewinds and repair throughout.

Deleting a snapshot beside a neighbour has still not been timed on a quiet machine. On a busy one, a release build of 2d836a9a raised that p99 from 1.7 to 6.2 ms in one run. The bursts came later, and may have made it worse.
