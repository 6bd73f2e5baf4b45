# H1: a node's store deadlocks once its free space runs out

## How it showed

Three nodes at 88% full stopped committing for good, with no fault. With flushes of a second it took under a minute, and happened at 60% too. A restart did not always cure it.

The outside check found it, in the review that made the list.

## Cause

Only a commit frees space, and a commit needs a whole slab. The pool kept slabs only for a log that was *shorter* than its floor. So while write-back was slow, long logs and
fresh units took every slab, and nothing was left for the records that would have freed them.

A larger margin would not have done. Trims, votes and the like are never held back, and take a block for each commit, for as long as a flush or a root takes.
And each checkpoint that a crash cuts short stays in the log.

## Fix

Two parts, which together are an invariant.

**A log that gets no slab leaps** (`checkpoint.rs`). It drops the frames that wait, none of which has data, and writes one whole checkpoint in their place, in a segment that no frame leads to.
Once the root names it, all of those changes count as flushed, and every segment without data is freed. A crash before that leaves the old log as it was.
So any number of records can be committed in a fixed space.

**The last slabs are rationed** (`space/ledger.rs`). Records without data leave enough for each shard to leap once. Data, homes and pages leave enough for twice.
A write is accepted only if the pool has, beyond that, slabs for all the frames before it, for the homes that are owed, and for logging the direct writes again if they fail.
The pool is told of those at once. A follower takes only as many writes of one message as fit. Each drive keeps its part of the reserve, so that it outlasts the loss of another.

A leap's size comes from the index, corrected by what the last checkpoint really took. A node with too few *whole* slabs for writes says that it is full, so that they get ENOSPC and don't wait.
`baton status` calls a node that has committed nothing for 10 s critical, and says whether space or a drive is the reason.

With the deadlock gone, flushes of a second still gave stalls of 47 s. Write-back freed 2 MiB for each flush, a folder's files were flushed one after another, and
direct writes waited behind each of those flushes. Now a batch takes up to 64 MiB while writes wait for it, and files that are slow to flush are flushed side by side.
For 30 s after a flush of over 200 ms, a batch makes each write durable by itself, if that is quicker.

What the invariant does not cover: another program that takes a file system's room between a write's acceptance and its slabs' allocation, beyond the stock;
and an index that grows fourfold after its node is full. That shard then commits nothing until one of its volumes is deleted. The others go on.

## Tests

In `starved_logs.rs`: `a_nearly_full_node_goes_on_committing_though_each_flush_takes_a_second` and `a_full_node_commits_records_that_come_to_more_than_it_has_room_for`
fail without the fix. `power_cuts_in_the_midst_of_leaps_cost_neither_space_nor_anything_that_was_flushed` guards the leap itself.
For slow flushes: `write_back_does_without_flushes_that_take_a_second_and_loses_nothing_by_that`. On real processes: `a_node_that_cannot_commit_is_critical`.

The wider model, `everything.rs`, now runs 20 seeds in CI, and 20 more in which flushes or roots hang under a flood of records, and the power fails during leaps.

## Long runs

On the commit "A drive that takes only roots and marks is failing", on four to seven cores of a busy machine.

| Run | Result |
| --- | --- |
| `everything.rs`, seeds 0 to 4,999 | All passed, with none stuck. |
| Its squeezed form, 998 seeds | One was stuck: [H39](H39-sinking-waits-for-room.md). |
| The outside check's `nearly-full-88`, for 600 s on a disk | Every promise kept, at 87.5% full: 4.2 million requests, and a longest stall of 0.44 s. |
| `drain.toml` for 180 s on a disk, at 0.15 of its load, on nodes of 3.05 GiB | **Failed.** The nodes went from 82–88% to 91–92%. All 1,604 violations were ENOSPC, at the end, when two had reached 92%. |
| The same at 0.1, on 3.0 GiB | **Failed** likewise, with 567. |
| The same at 0.05, on 3.03 GiB | No violation. The nodes went from 83–88% to 86–91%, and all were at 85% or more from about the first minute on. The longest request took 0.48 s. |

That workload keeps writing fresh blocks, so only a small share of its load stays between 85% and 92% for that long. Those refusals are within the promises: a node has room until it is 92% full. At its full load the workload adds about 2.2 GB to each node in that time, by arithmetic,
so to stay between those marks it needs nodes of over 30 GB. **That run has not been made.**

Two later runs offered the full load on four cores, which carried about two thirds of it. They had no fresh writes, and half the working sets. Both **failed**:

| Nodes | Fullness | Result |
| --- | --- | --- |
| 1.47 GiB | From 85–90% to 91–92% | 3,239 writes got ENOSPC, with two nodes at 92%. |
| 1.52 GiB | From 81–88% to 86–90% | No error, but 1,930 violations. The five that were printed were stalls of 10.3 to 10.7 s, and some flushes took 3 to 5 s. That may be [T16](T16-nearly-full-with-slow-flushes.md): there was no control on emptier nodes. |

In both, fullness stopped rising when the moves ended. Each move writes a block to each disk, which takes a new unit on an idle one.

In `baton status`, `a_node_that_cannot_commit_is_critical` checks a drive as the reason, and `a_volume_that_no_drive_can_read_is_critical` a volume, which is named after 30 s.
[W61](W61-a-full-nodes-reason.md) has the test with space as the reason.

## Cost

A busy shard keeps four slabs free, and half of its index's floor: 32 MiB on a large node. Writes wait for write-back that much sooner.
A leap encodes the whole index in one turn, which pauses a shard of many terabytes for seconds. It happens only when the ordinary checkpoints have not kept up.

## Review

A reviewer found no loss in the leap: by reading, and in 400 new seeds of the wider model, with drives that refused data or roots, or died, in the midst of leaps,
and with starts from copies that lacked a drive or a sector. `damage_to_a_leaps_checkpoint_does_not_go_unnoticed` is new. The bookmark across a leap was checked only by reading.

Both cases that the invariant does not cover are real hangs, and have files of their own: [H28](H28-trims-outgrow-the-leap.md) and [H29](H29-room-taken-from-accepted-writes.md).
