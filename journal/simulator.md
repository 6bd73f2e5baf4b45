# The simulator: the real code, in one thread, from one seed

**Status:** current. [Racks and the real planner](simulated-racks.md) and [judging claims](blind-spots.md) were added later.

## Problem

The faults that lose data are coincidences of three or four events, each within a flush of the last. Real processes meet those too seldom, and can't replay them.

## Options

- **No simulation framework.** `madsim` and `turmoil` stand in for tokio, and none of the code under
  test uses tokio. With at most 22 event loops, the loop just asks each when it is next due.
- **The network behaves as `baton-net` does,** since the protocol has no timer for an idle volume
  and counts on `Link::Up` after a loss. A cut holds messages until the connection is given up. One
  fault goes beyond TCP: it drops, repeats and reorders messages within a connection.
- **The checker needs no search.** Each sector says which write it came from, so linearizability
  comes down to comparing pairs of writes. A second checker reads the wire, where it sees answers
  that no guest ever gets. A third sees what each store has flushed, and counts each
  acknowledged write's copies. At the end each replica's own copy is judged like a guest's read.
- **Tiny limits.** With the real memory limits a seed, which makes about 220 requests, never met
  back-pressure. Half the seeds now use `Memory::TINY`.
- **`stateright`** checks the real `Ownership`. Callers aren't modelled: the state holds every answer
  so far, and any call that those allow may come at any time. Two disks and two moves with
  restarted agents have 2,614,500 states, and three disks 2,527,992. Dropping the lead volume breaks
  P5 and P6; acknowledging before every claim breaks P6 alone.

## Decision

`crates/sim` runs the real shard, store and agent. Only the controller is a script of the same calls, which may die at any `await` and repeat any call that it has ever made.

    cargo run --release -p baton-sim -- run --seeds 200000
    cargo run --release -p baton-sim -- replay SEED

### The envelope

Cuts, pauses, crashes, power cuts, slow, full and failing disks and bad clocks overlap freely, on
every process at once. Faults that destroy data are held to this (`world/losses.rs`):

- One node's disks are harmed at a time, until each volume has three whole voters again. A move may
  be under way. A whole rack may be wiped if every volume is in three.
- An old disk is one that the catalog and one fellow of each replica can tell is old, and those
  fellows don't crash until it is found out.
- A flipped bit spares the disk's last four durable writes. After a crash, damage in the last commit
  looks just like a torn write that nobody was told of.

So the owner's `seen` stamp, the last defence against an old disk, is never needed by the swarm: a
halted target counts as a violation. The scenarios in `last_resorts.rs` leave the envelope to try it.

### The cost of a seed

A third of the time went to the judges that open a copy of a disk. Now a start looks only for the shards that the node can have had, and copies of a disk share their pages.
The network also skips its empty paths sooner. Three sets of 100 seeds took 61, 35 and 41 core-seconds, against 77, 45 and 54 beside them, with the same tallies.
The changes were not timed apart. In one profile before them, those three parts took about 24%, 7% and 6%.
At first a second caller still read every shard's roots, which took 20% of the time in one set of seeds.

### Scale

`examples/scale.rs` places 400 volumes a node with the real `Placer`, in racks of ten, one shard a
node, six hosts a node, one host in fifty busy. Everything is cut off for 3 s, and one rack never
returns. All figures are simulated, and time on the processor isn't modelled.

| Per node: mean, and most | 100 nodes, 40,000 volumes | 1,000 nodes, 400,000 volumes |
| --- | --- | --- |
| Messages a second, calm | 397, 441 | 396, 494 |
| Messages in the 7 s from the cut | 3,931, 5,802 | 3,305, 6,103 |
| MiB of heap afterwards, nearly no data | 4.7, 4.9 | 4.7, 4.9 |
| Volumes that changed target, each once | 4,000 | 4,002 |
| Longest stall | 3.73 s | 3.68 s |

It takes nine minutes and 16 GB. [What it has found](bugs-the-simulator-found.md) has a page of its own.

## What went wrong

**It could not fail in five ways that we tried.**
Of 300 seeds, the planted bugs were caught by: no fence 74, an early acknowledgement 25, a resend
applied twice 47, a dropped request 120, a torn abort 17, and a deposed target's read **none**. That
one needs a target cut off together with a host that reads, so the swarm got an act that does just
so; 5 of 500 seeds then caught it.

Then 17 one-line mutants were made by hand, and each run on 1,500 seeds.

| Mutant | Seeds that caught it |
| --- | --- |
| A write overtakes the read that widens another | 386 |
| A new target reads before its first commit | 151 |
| A disk bears any mark | 82 |
| The cleaner leaves unapplied entries behind | 67 |
| A follower acknowledges before its flush; a vote isn't flushed | 8; 7 |
| A write is acknowledged before all claims | 3 |
| A patch speaks for its sender's own gaps | 2 |
| No flush on opening; a snapshot drops committed entries | 1; 1 |
| A replica needs no voucher | 0, and 7 with the new act `Amnesia` |
| A partial write reads before the claim | 0, and 1 with the new act `Frenzy` |
| A read shares a confirmation that began before it | 0 |
| A read doesn't wait for the session | 0 |
| A freed segment is reused before that is flushed | 0 |
| A patch omits blocks written past the gaps | 0 |
| A change of members is logged before the last is applied | 0 |

The last five were blind spots, and each now fails a test. Each was planted again to see that.

| Mutant | Why the swarm missed it | What catches it |
| --- | --- | --- |
| A shared confirmation | The answer must be slow, and the target not notice the silence | A scenario with a slow clock there |
| A read before the session | It takes two reads while the old write waits for its flush | A scenario with slow disks |
| A segment reused too soon | Repair would hide the damage. The journal takes a segment so early that only the cleaner or a discard can do any | A sound disk may find no damage; a scenario with failing writes and a trim |
| Members logged too soon | It takes a torn commit, and then only shows as a second majority in a rare election | No replica may start two changes behind; a scenario that tears such commits |
| A patch without later blocks | The receiver applies the later write before it can serve, unless it is salvaged | A test of the store alone |

The first scenarios for three of them passed with the mutant in place, and so did the one for the
false ENOSPC. A scenario for a race proves nothing until its mutant has failed it.

The small test of scale first compared 40 nodes with 400, and failed, at 184 messages a second against 310. Four racks are too few to give a node its full number of peers.

Long sweeps go on finding bugs after each large change:

| Seeds | Commit | Failed |
| --- | --- | --- |
| 100,000 from 5000000 | 35b1e4d | 1 |
| 60,000 from 7000000 | 58b0e35 | 1 |
| 100,000 from 8000000 | 72ac69d | 3, from two bugs in [the pool](pool-of-drives.md) |
| 100,000 from 9000000 | bdca099 | 0 |
| 41,000 from 4000000 | Nine, from 4c050ba8 to eba9d4e1 | 9 |

Those nine were [W117](bugs/W117-a-kept-block-outranked-a-trim.md), [H92](bugs/H92-a-resignation-missed-a-new-voter.md), [H93](bugs/H93-a-write-off-missed-a-moved-source.md) twice, [T43](bugs/T43-a-write-off-on-a-full-node.md), and four errors of the simulator's own.
All but T43's pass now. None was among the first 17,000, so a short sweep that passes shows little.

A minute of fuzzing for each target crashed nothing: NBD 1.1 million inputs, the wire 9.3 million, three live shards 84,000, and the log 38,000.
