# What a reading by an outsider found

The controller, the host's process and the network layer are outside the simulator, so they were read
with the protocol for ways to lose a write, give a wrong answer, or stop a volume. No way to lose an
acknowledged write or to read a stale one was found. Each bug below has a test that failed first.

1. **Taking a VM's first disk away left it unable to move.** The controller recorded the wish, the host
   refused it for ever, and no migration begins while a disk is leaving. It is now refused at once.
2. **A catalog from a backup reused volume ids.** The shards took `Create` for a repeat, so the new
   volume was the old one, data and all. Shards now report their highest id, and ids start above it.
3. **Any host could break the link between two shards,** with a relayed request just short of a frame
   that outgrew it once wrapped. Only what the target would accept is relayed now.
4. **Any host could exhaust a node's memory** in two ways. Unread `Pong`s counted for their one byte
   on the wire. And claims, which pass queued writes, passed every limit too.
5. **One stuck volume stopped its whole shard.** If its followers answered beats and nothing else (two
   failed disks; a restarted node without witnesses), its host's resends piled up until the shard read
   from no host. Now what has waited 3 s is dropped when memory is short, and its log isn't charged.
   `Route` in place of silence would have had the host resend everything at once, again and again.
   Dropping only old reads was not enough: each batch of resends took their place for 3 s more.
6. **Any host could load another's disks,** since its writes were fenced only after their turn in the
   log. A target now refuses a grant that it has never heard of, as it does for a read: from applied
   state, once its epoch is confirmed. A former owner's writes still take their turn, because only
   the log can tell a late write from the resend of one that landed.
7. **Any host could keep a controller busy** by joining over and over: each join had the directory
   sent and the catalog read. The directory now goes once for each connection, and only a host's
   latest join is heeded, once a second at most. Closing the connection would only have turned a
   flood of joins into one of handshakes.

The tests of the last two were written with their fixes, and were not run without them.

## Left at first, and looked at again

Each has a test that was seen to fail without its fix.

- **A salvage that was answered 503 was still carried out when its node woke,** however long the other
  two had been serving. It now names the shard's latest report, and is refused 3 s after that. Asking
  whether the replica has a target would not do: on waking, it has yet to hear of one.
- **A host that had lost a volume could stop it for the new owner,** by claiming to have seen an entry
  that doesn't exist. Only the owner, or the host that is offered the volume, is now believed. Either
  could overwrite all of it anyway. A receipt with a keyed hash on each answer would close that too,
  but costs 16 bytes and a hash for each write, and a secret in each volume's state.
- **A controller that had lost its catalog vouched for disks,** of which it knew nothing.
- **A restored catalog gave out generations again.** A VM whose disks it had closed could then not be
  attached. Shards now report their highest generation, as they do their highest volume id.

## Seen, and left

- An older catalog closes the exports that it doesn't know. The operator's guide says so.
- Two lost replicas that return together after a salvage have a majority of the old history until the
  new target reaches them. It then replaces both, and an agent that has heard of it ignores them.

## Lanes, windows and the end of timed resends

A second reading of these found no wrong answer, and four ways to wait too long. Each has a test that
was seen to fail without its fix.

1. **Any host could stall a shard.** Its claims wait as queries, and each request walked them all: 3 µs
   after 2,000, and 97 µs after 42,000. So did each `Inquire`. Now only queries that are begun and
   confirmed are walked, and a copy is sought among 1,024 requests at most.
2. **Reads that waited for an absent replica stopped their whole disk.** They counted as overdue, which
   shut the window. And only the oldest request was asked about, so a write dropped behind one was
   never sent again.
3. **A volume could stand last in line for an old jam.** An idle lane is dropped, and the next one's
   clock began at zero, behind the places that volumes had kept. Only a unit test shows it: a story of
   two jams passed without the fix, and was not kept.
4. **Writes of 1 MiB got one answer a second** while bulk writers paused, not the promised four. See
   [saturation.md](saturation.md).

Three more were left at first. Each now has a test that failed before its fix.

5. **Held reads took room in their disk's window,** so 512 KiB of them stopped it. After 4 s they take none.
6. **A copy that was dropped for its original left that with an old tag.** If the answer was then not
   final, the host ignored it, and found out only by its next `Inquire`, a second later. The target now
   turns away the last such copy too.
7. **A stranger's reads counted against the shard's memory** at their full size until they were confirmed,
   so 128 of them shut out every host for a round trip. They now count only as refusals, and a flood of
   those is dropped once half of the memory is taken.

## The store

All of `crates/store` was read against its contract. Each of these had a test that failed first.

1. **A lost map page could come back as zeros, served as sound.** Replay worked the gap out from the
   extent's row. Between a replica's image and its map's there is no row yet, so a page lost in that
   stretch of a checkpoint left no gap after a restart. The gap is now a change of its own. The model
   test damages nothing, and the bit flips all came before a restart, so neither could meet it.
2. **A cut in the journal was reported only once.** Opening voids what lies past the cut, so a process
   that died before its first commit came back as a sound disk, with only the witnesses to say
   otherwise. The superblock now keeps the verdict until a later run has written something.
3. **One unreadable sector kept a shard from opening, for good,** if it lay in data since the checkpoint
   or in the two segments searched past the end. Replay read a megabyte at a time, and any error was
   fatal. It now reads such a stretch block by block. An unreadable header is still an error.
4. **An idle store kept the space of a removed volume** (15 MB of 32 in the test). Cold segments waited
   for a checkpoint, though replay never needs them, and only writes bring a checkpoint.

Of ten faults planted in the cleaner, the tests caught seven. Taking a victim's unreadable piece for
damage now has a test. The other two change only speed, and still have none: never reading a victim
whole, and putting a recycled segment at the far end of the pool.

### Seen in the store, and left

Only the first was seen in a run; the rest come from reading. [bad-disks.md](bad-disks.md) has those that
were mended since.

- The unwritten parts of the journal's head, its next segment and the cold head count both as the
  store's and as free on the device. Where the device is the limit, capacity wobbles by a segment or
  two. That is the margin behind `Exhausted`. Shards that share a device each count on the same free
  space, but each has its own stand-ins.
- An unreadable header, last commit or unapplied write fails opening with an I/O error, and the operator
  must set the folder aside. Going on without it would give up writes for an error that may pass.
- Unapplied writes don't count as live, so more than a checkpoint interval of them would be moved
  round and round.

## An election that nobody could win

A sweep of 100,000 fresh seeds, during a later reading, found this once (8024591). A target committed a member's
removal and lost its role before the other survivor had heard. The third voter's disk was lost. The survivor still
counted four voters, and could never get three. But it outranked the former target, and so stood in place of
backing it, for ever. Backing it after some tries would not help where the survivor's log is the longer. So a
canvass now says what its sender knows to be committed. Only a change of members is taken from that, and so an
ordinary failover runs as before.

The next sweep found its sibling (9004061). A target that was out of touch with both remaining followers
dismissed a removed member at once, since all who were in touch knew. Then it was lost, and the two needed the
erased member's vote. A majority must now know first, and an append that was queued for a removed member, which
would have told it too, is dropped.

A sweep of 200,000 found a third (20179462). The target counted itself among those who knew, before its own
disk did. It lost power, forgot the removal, and needed the erased member's vote once another disk had gone
back in time. It now waits for its flush.

The controller's own removal of a leftover replica did not wait for any of that. A story with slow disks, a power
cut and one node that stays off hung under four seeds of eight. The target's description now says whether it would
dismiss the member itself, and the controller and the simulator go by one rule, `Description::has_come_to`.

The same sweep had two more failures. In 20048942 a read got EIO because a clock jumped past the 30 s for which an
unreadable copy is awaited. That wait now counts only the time for which the store has been running. 20097122 was
[the simulator's own fault](replaced-tests.md#the-simulators-controller-and-a-host-that-returns).

## Former owners' claims, trims' edges, surplus followers and priming

A reading of these found no lost write, wrong answer or hang, and one leak. A primed segment was recorded only by the
next checkpoint. After a restart before that, the store took it for hollow, and so neither counted its space nor gave
it back: an emptied store took 6 MiB in the test, and knew of 2. Priming is now a change in the journal.

The second lap for hot survivors was read too, and nothing was found. The store's model test seldom takes that path, so it
was also run with every overwritten extent counted as hot, as were 15,000 fresh seeds. All passed.

## A page's replacement, a replaced agent's answers, and what else must be in order

Two fixes were read by someone who had written neither.

- **[An unreadable page goes last](bugs-the-simulator-found.md#a-page-that-was-given-up-too-soon): sound.** A new test opens the
  store after each block of the replacement, with a gap and a later write in the extent too. It fails if the page is dropped first,
  or the gap closed first. The patch is now gone over once, by the code that merges any other.
- **The fence compares sessions first: sound.** Its half for a full volume had no test, and the model check let an earlier
  run's write be called fenced. Both now fail without it.

Repair, doubts, checkpoints, the cleaner, stand-ins and catch-up were then searched for other records that a power cut could part.
None was found, but four other faults were. Each has a test that failed first.

1. **A patch could be merged into a later replica of its volume.** It waited for a map page while the volume was removed and
   installed again. After a salvage, that brought back on one replica a write that had been given up, and served it as sound.
   Removing a volume now drops the jobs that wait for its pages.
2. **[A session could come back](fencing.md#an-open-says-how-far-the-last-session-got),** and a write then be acknowledged that never landed.
   It took two live agents as one host.
3. **An unreadable page was given up for a patch that failed its own checksums.** That cost a copy that might have been good.
4. **[A block got no time to recover](bad-disks.md#a-read-that-fails)** if another in its extent had been unreadable for 30 s.

Seen by reading, and left: an unreadable page is replaced only by a patch that has all of it. If one block of its extent is bad on both
other replicas, this one can serve none of the extent until that block is written again. As the target it answers EIO after 30 s, even for
blocks that the others have. To take their patch would give up the only copy of that block that may be good.

## The controller and the host's process, once more

Read for late and repeated calls, and for all that moves or erases a replica. No lost write or second owner was found, and
nothing in the host's process. Each of these has a test on real processes that failed first.

1. **Asking a dead host to give up a disk kept its VM from being moved off it.** The disk was recorded as leaving, which
   takes the host's help and holds up any migration. The call is now turned away before anything is recorded. Letting the
   disk go without the host was the other way, but a restarted agent would claim it again, and one refused claim stops a whole VM.
2. **A migration could be left with no way to end.** If `begin` was cut short, `finish` readied the destination and switched
   before it recorded the socket. With the controller and then the destination gone, every call waited for that host, even
   a detach. The socket is now recorded first.
3. **A volume could be created on a node that had been removed,** by a controller that had yet to hear of it. Nothing would
   ever have moved or rebuilt that replica. The creation now commits only while its nodes' rows say that they stay.
4. **A catalog from a backup never learnt of later moves.** So `node remove` said that a node was empty while it held a
   voter. The audit now records a placement that is newer than the catalog's, and a node is audited before its removal ends.
5. **Salvage refused a replica that was on its way out,** though it may be the only whole one. It now takes any that a move is leaving.

Seen by reading, and left:

- A host that dies in the middle of adding or removing a disk still holds up a migration. Detaching works, and the guide says so.
- An unavailable volume is shown with its placed replicas only, and so without one that is on its way out.
- A restored catalog can't find a volume whose three replicas have all moved since. And if it starts a move of its own
  before the audit has been, the replicas ignore that placement, and the move may never end.
- A steward that has been replaced without knowing could still move a replica to a node that has just been removed.

## Removals, salvage, and the day's last changes

Elections, confirmation, catch-up, repair, changes of members, witnesses and the agent were read once more, for coincidences that the
swarm is unlikely to make. Each of these has a story that failed first.

1. **A target could erase itself while the rest still needed its vote.** It had been elected with its own removal in its log, because
   the target that proposed that was lost. It committed the removal and went at once. If its last append was lost, the other two needed
   three votes of four for ever. It now goes once a majority knows, like any removed member. No replica applies its own removal, so
   one that is deposed meanwhile keeps its vote too. Forbidding it to stand would not do: its log may be the longest.
2. **A survivor that had missed a `Grow` was salvaged at the old size.** A write past that was resent for ever, and held up all behind it.
   The order to salvage now carries the size. A `Grow` after it would be left out by a controller that died in between.
3. **Two salvages from different replicas made the same leap.** When the first survivor returned, its data passed for a sound base
   of the second history, and it became a whole replica that lacked an acknowledged write. The catalog now counts a volume's salvages,
   and a later one leaps further. A catalog from a backup may have forgotten the count, so the guide still says to empty such disks.

Nothing was found in the new ids for sessions, the three mends to the store's repair, the hand-over from a capped or hung disk, or the
ring's use of the kernel's threads. Seen by reading, and left:

- A disk remembers 64 runs, and bears any mark from before those. So an old disk that starts 64 times before a witness is heard passes. [That is now fixed.](blind-spots.md#an-old-disk-that-kept-restarting)
- A follower that missed its target's hand-over and removal goes on following it while that shard beats, and backs nobody else. A story
  of this passed, since the absentee is removed before the former target is dismissed, and was not kept. [The simulator then found it](bugs-the-simulator-found.md#a-follower-of-a-target-that-was-gone), and it is fixed.
- A backup from just after a salvage has one voter, which needs no witness. Restored, it serves until a peer or the catalog is heard.
