# L1: an old or damaged disk beside a laggard lost acknowledged writes

## How it showed

One replica lagged, one went back by a few writes, and the third was away. The first two elected a target, and served old data. If what was forgotten was a switch, the fenced source could write again.
One flipped bit in the last commit was enough, and so was a power cut with one drive that ignores flushes.

The review that made the list found it, and so did the outside check.

## Cause

A disk was cleared once its witnesses' marks were borne. Those are stale: by 50 ms at a peer, by a second at one that has restarted, and by a whole outage at the catalog.

**No cure is free.** Take replicas A, B and R. B is cut off for a moment, A dies, and R reboots. In one run nothing happened meanwhile. In another, A and R acknowledged a write, and R's disk went back.
B and R are in the same state in both. So they must wait in the first run, or lose the write in the second, unless a fourth party was told before the acknowledgement.

## Fix

**A bookmark is that fourth party, for as long as the machine is up.** After each turn, and before anything of it is sent, the driver writes the shard's disk, run and flushed position to a file in `runtime`.
Every vote and acknowledgement waits for its flush, so the bookmark covers it. A disk that bears its bookmark has lost nothing. One that doesn't takes a new identity. The file names the kernel's boot, so
one that survives a reboot is ignored, as is one of another disk. A node that can't write it stops.

**With no bookmark, each replica is in doubt** (`replication/doubt.rs`). The disk's notes list those, and are durable before the run has a bookmark, so a restart clears none.

1. It neither votes, follows, confirms nor stands. It asks the other members for their epoch, the end of their log, and their members. Answers echo its run's id. Any copy answers, even one in doubt or in quarantine.
   Once all have answered it asks again, and goes by the second answers alone.
2. Once every other voter has answered, it moves to the highest epoch, in which it gives no new vote. The longest log is its *bar*. It now follows and confirms, but backs no log below the bar, its own included.
3. The doubt ends when its log reaches the bar. The note of that is written after those entries. No request is needed, and it takes two round trips if the replica lacks nothing.

**Why that is safe,** if one disk that had each write has kept it. R may have forgotten these things:

- *An acknowledgement.* It went to a target, which has that entry or a later epoch's. If that target has lost it unflushed, it is committed only if the third replica has it. So the bar is at or past every entry that was committed with R's help,
  and a log at the bar has them all, by Raft's own argument. A target that is asked takes back what R no longer has, so no later commit counts it, and the second answers come after any commit that did.
- *A vote, or an epoch.* The candidate had flushed that epoch before it asked. If R was the target, a voter had. So R is back at that epoch or a later one before it confirms a read or takes an entry.
- *A change of members.* R goes by the latest members that any answer has applied, and adds the voters that any unapplied entry names, and whoever speaks to it. A later change would have been in some voter's log.
  A replica that is promoted beside two voters acknowledges nothing beyond its promotion until it has applied that, so no commit rests on a voter that nobody knows for one.
  In a joint configuration it needs both sides. A member that has been erased is no answer, since it knew of later members.
- *That it had the replica at all.* So a replica that is installed on a disk which has ever rebooted begins in doubt. A founder is excepted if it has not rebooted since the run that the volume's state names for it.

Four cases need less than every member, or they would never end:

- *R has no vote.* A majority of voters with the target among them is enough, since one of them would know of its promotion. So a rebuild beside a dead node needs nobody.
- *A demoted member is silent.* It might lead on, or stand in ignorance, with a promise that R has forgotten. R goes on once every voter has applied the demotion, after which none votes for it, and once either another target
  has answered or R has made them all move to a later epoch.
- *A voter's disk is gone.* It has nothing to tell. But an ancient backup would see the same, so the catalog must have had its chance to condemn R.
- *R is the only voter,* after a salvage: see [W11](W11-a-lone-voters-backup.md).

This differs from leaving a replica in doubt out of each count, and needs no change to how the Raft library counts. Its acknowledgements are true from step 2 on.

**The operator's word** (`baton node trust-disks`) takes step 2 with the answers of those in touch, and moves the epoch on by 10,000, past any that was forgotten. It names the run, and covers only volumes that then wait. Until the next reboot no witness condemns that disk, unless its target halts.
Otherwise the returning node would condemn it just as [its own copy is set aside](L2-diverged-replicas.md), and leave one replica.

## Tests

`old_disks::` in the simulator's scenarios and among the real processes' tests. A third of the random runs now put disks back by any amount, with and without a reboot, beside laggards, restarted agents and moves, with nothing excused.
They catch the planted bugs `reboot-is-trusted` and `bookmark-is-ignored`. [The demands that were replaced](../replaced-tests.md#the-wait-after-a-reboot).

## Cost

**If a node reboots while another is away, their volumes wait** for it or for an operator. [LIMITS.md](../edge-cases.md#waiting) has the edges. Each flush costs one write of 48 bytes to memory. A reboot costs
two round trips for each replica, and a new replica on a node that has ever rebooted costs two more. The operator's word costs an election. New messages, and new fields in the state, the notes and the report.

## Review

A reviewer read the argument against the code, and wrote scenarios for its gaps. **The design stands, after three mends.** The first two lost an acknowledged write with one old disk.

- The third replica answered before it got a write. The target then committed that by R's forgotten word, lost its own unflushed copy in a restart, and answered too. Now R asks twice
  (`an_answer_from_before_a_forgotten_acknowledgement…`).
- R, one of two voters, committed a write with a replica that had yet to hear that its promotion was committed, and which the bar left out (`…a_replica_that_has_just_been_promoted`).
- The operator's word left out a rebooted replica whose promotion was in the log, which then held the volume up again (seed 1583).

A power cut everywhere, at each step of a move, needs nobody, and one word if a node stays away: those are new scenarios too. By reading only: the real driver keeps the bookmark before each send,
and votes, transfers, salvages and messages from before the reboot showed no gap. After the mends, 40,000 short random runs lost nothing. Each put a disk back during a move, a transfer or an election,
among cuts, hung drives and restarts. With `reboot-is-trusted` planted, 44 of 4,000 failed. That generator was not kept.

One more edge was found by reading, and is [L35](L35-a-stale-bookmark.md): a bookmark is stale if its disk has since been run without it.

## What is left

That breaks a promise, so it is [a known issue](../promises-settled.md) with no known fix. `a_write_outlasts_both_of_its_disks_going_back` is expected to fail.
