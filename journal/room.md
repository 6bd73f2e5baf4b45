# The account of room

**Status:** current.

## Problem

Background work could stop every guest.

- One of four nodes died at 72% full. The rebuild filled the others, and guests got ENOSPC even for overwrites (H74).
- Twenty unused clones of a 100 MiB image did the same to nodes of 512 MiB (H75).

The planner sent a lost replica to any node that stayed under 100%, though a node refuses writes at 92%. It took a volume's data for its size,
though the store allocates units of sixteen blocks. Nothing counted what a fill had yet to copy. And a node copied until it was full.

## Options

**Who grants room.** Only the third was built.

| Option | Calls that race, and restarts | Cost |
| --- | --- | --- |
| Each controller counts in memory | Three controllers promise the same room three times, and a restart forgets it | None. It is what version 18 gets |
| A row for each node in the catalog | Right | Every clone contends for three rows. A fill counts twice, as used and as promised, until the reconciler sees its end some 3 s later |
| The node's ledger, which its shards share | Right, and no figure is stale | Three round trips for each clone or revert |

**Where copies stop.** These follow by arithmetic, for equal racks. A node is full at 92%.

| Copies are admitted up to | Left for guests | The most at which one rack of ten is rebuilt in full | A replaced disk at 85% |
| --- | --- | --- | --- |
| 85% | 7% | 76% | May not be refilled |
| 87% | 5% | 78% | Is refilled |
| 90% | 2% | 81% | Is refilled. But 90% is also where a node begins to shed replicas |

**How a copy gives way.** To pause it keeps a part-built replica, which is of no use, in room that guests could have. A learner can't erase itself, since it may
hold a block that the voters have lost. So the controller puts the placement back, even onto the lost node, and the target removes the learner by its usual rules.

## Decision

- **The node keeps the account** ([`proto/room.rs`](../crates/proto/src/room.rs)). Every replica with gaps reserves its expected size less what it holds. That is
  one more figure in the index's tally, so it falls as `used` rises, and a deletion ends it. The size comes from the target's snapshot or from the
  controller's `Reserve`, or is what it held before a drive was lost, and it is logged. So a replaced disk or drive is counted with no word from a controller.
  `Create` carries a clone's size too. Without that, a paused node that missed `Reserve` guessed 1 MiB for each extent, and reserved 1706 MiB of its 800 (W109).
  So does a revert's log entry, and a remnant's shard is asked for the size of its clones (W110). A replica can't count a revert for itself:
  it may lack the extents, and a whole count would stall its shard. Only version 18 still guesses.
- **Reservations bind only other copies.** A guest may take reserved room. The node stops its copies at 88%, and the target then sends the learner no
  writes, since to it even an overwrite is new data. Writes that a replica has merely missed are the guests' own, and are fetched up to 92%.
- **Clones and reverts ask their nodes in one order.** Of 18 calls that raced through three controllers, the 3 that fitted were accepted.
- **The planner goes by [`Account`](../crates/plan/src/room/mod.rs).** It books room ahead for the volumes that wait, and keeps that from any at less
  risk. `status` makes the same forecast to say what would end the wait.
- **An overwrite needs only the log,** if each of its units has data in the top layer. A full node writes it back in place, and fetches those that it has
  missed until a patch needs room. It is admitted by the same `takes_writes` as any write, so H1's invariant is untouched.

On four nodes of 1,500 MiB at 72%, six of the lost node's twelve replicas are now rebuilt, the nodes end at 84%, and `status` asks for 414 MiB.
`workloads/rack-lost-when-full.toml` loses one rack of four at 80%. At half its load, about 1,850 of the 3,000 degraded volumes were rebuilt, the nodes that took
them ended at 87 to 88.5% with the guests' own growth, and no guest got an error. With half the data and the whole load they ended at 89 to 90%, also with no error.

It removed the planner's three limits by cause, `WRITABLE`, the revert's check that reserved nothing, and seven tests of `Space` in repair and
fills, which are now one question to the store. It added about 1,300 lines, tests aside.

## What went wrong

- A follower over 94% was sent no writes and no snapshot. That was harmless while a full volume took none. With overwrites, one restart left it behind for
  good. It is now spared only while the volume can still grow, or once it says that its repair needs room.
- Overwrites were at first kept out of fresh homes on any node that was not `Ample`. That made a node at 78% with a failing drive `Exhausted`: it was short of whole
  slabs and not of units, and the log needs slabs. Only `Low` and `Scarce` nodes do so now.
- Balancing had relied on the too low size. With the true one, two nodes with the same volumes differed by a few pages, and the last move was not made.
- The agent failed every write that was in flight behind a refused one, so a guest with a deep queue gained nothing (H77). They are now sent again.
- The expected size was at first only in memory. After a restart, a node that was 12% full counted 1,411 MiB of its 800 as reserved for sparse clones (W97).
- `status` scaled up the sizes of the first 50 volumes, which were the largest, and asked for 5.2 GiB after the loss of a rack that held 3.2. Reports now carry each size.
- Copies filled a small node in seeds 571 and 4211217. The first guess was a patch of sparse blocks from under many snapshots, which can take 16 MiB and is now counted.
  The cause was a part-built replica that was asked to lend to a clone, and fetched what it lacked as if for a read.
- The simulator's new judge blamed copies when a dead drive was written off during its drill (seed 91).
- A learner said that it waited for room only once it had declined a patch. On a busy machine the log's writes came first, and took a node to 91.7%.
- The first fix for that asked only about the learner's first flaw (H85). Once it had skipped some of the log, that was a missed write, which may be fetched up to 92%.
  So it said that it had room, and overwrites built the rest of it in the guests' share. It now judges each write by its own extent, and drops one that doesn't fit.
- That guard covered only learners, and a replica that is built anew rejoins as a demoted member (H86). It now covers every member without a vote.
  We had feared that an heir would then never reach the entry that gives it a vote. But the survivor applies that entry alone, so the heir gets it in a snapshot, and a test shows so.
- Overwrites had a 3 s wait of their own for an absent peer, and began it anew whenever a full node had had room for a moment.

## Still open

- A finished copy never gives way. After a rebuild, guests can count on 5% of each node and no more.
- What a voter has lost with a drive is stored beyond 88% if a guest reads it, or a clone borrows it.
- [H28](bugs/H28-trims-outgrow-the-leap.md), where the other two replicas are not both whole.
