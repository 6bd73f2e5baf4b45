# Bugs that the simulator found

The seeds are in `crates/sim/tests/failed-seeds.txt`. The first 20,000 seeds found the first three,
and the next three came in 6,000 more once the swarm had tiny memory limits and one more act.

1. **A target vanished, and its followers waited for ever** (seeds 16, 2979). A member won an election
   before it had applied its own removal, then applied it and erased itself. Liveness is kept for each
   shard, and its shard was well. Now it tells the others that it is `Gone`. Nothing answers that, so
   such farewells, and `Dismiss` too, are said again on each new connection. Not letting it stand
   was no cure: it may have the only log that can win.
2. **A removal was forgotten after the removed member was gone** (1861). A follower said that it had
   applied the change, and the removed member was dismissed. But applying starts no flush, so a
   crash took the follower back to four voters, with too few left. A change of members is now flushed
   before it is reported.
3. **A replica could never be vouched for** (719). Its only fellow voter had lost its disk, and it
   didn't know that the learner had been promoted. With the catalog's word, that of whichever member
   calls is now enough.
4. **One flipped bit was replicated** (3325). An entry that was damaged on the disk kept its place in
   the log at a restart, and its replica sent it on; a sound disk was found holding the damage. By
   the same path, though no seed showed it, an entry that only one replica had would be committed
   as damage on all three, and its resend acknowledged. Such a disk is now quarantined, like one
   whose journal is cut short. Fetching the one entry from a peer would cost less, but is a protocol
   of its own for something this rare.
5. **A false EIO** (4997). A target with a gap and a full disk took nothing from two good patches, and
   concluded that no replica had the block. It now holds the read.
6. **EPERM for a trim that had landed** (5543). The trim followed a write that was refused for want
   of space, so the agent sent it again in a new session, where it was fenced. But its first copy had
   been applied. It now fails with the first error, which doesn't promise that nothing changed.
7. **A deposed target answered a resend** (70801, and three more in the first long run). To spare an
   overloaded target, a resend had just been made to take the place of its copy already in the log.
   That copy could commit in the old epoch and answer a request sent after the new epoch had served.
   The data was right, but P4 is stated more strictly than that. The change was taken out.
8. **Another false EIO** (61483). A target's disk spoiled each repaired block again. Having asked
   every voter in vain, it concluded that none had the block, though each had sent a good copy. Such
   an answer no longer counts toward giving up.
9. **A target served nothing, for good** (119499). It had to hand over, its successor didn't stand,
   and it tried again at once each time, holding its I/O throughout. It now rests between tries, and
   takes the candidates in turn. Why that successor ignored it, we have not found.

## Still failing

Seed 163760 ends with a gap in one extent on all three replicas, so reads of it would get EIO. One
replica's map page was unreadable, after bits had been flipped on its disk. Before it had fetched the
last two entries' worth, the only other disk that had them was spoiled too; the third replica had been
paused. That is two copies lost, which no promise covers, so the fault may be that the simulator
allowed it. We have not shown that, and have not changed the simulator. The seed is not yet among
the tests.

## Mistakes in the simulator

- A blank disk could be too full to take a superblock.
- The scripted controller dropped a placement if it died before the volume was created.
- Nothing swept away a replica that had missed its dismissal, as the real controller does.
- A disk could be wiped when the others agreed on the members only in memory.
- The last comparison demanded that a rotten disk be readable, though rot in a cached map page can't
  have been found yet. It now accepts a refusal there, if that very read found the damage.
- The zombie's story counted fenced writes as soon as the VM was back. With a relay, that can be
  before they arrive. It now waits for them.
