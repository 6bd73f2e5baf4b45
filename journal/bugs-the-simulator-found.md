# Bugs that the simulator found

**Status:** a record of earlier builds.

The seeds are in `crates/sim/tests/failed-seeds.txt` and `failed-flat-seeds.txt`. The first 20,000 seeds found the first three,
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
   takes the candidates in turn.
10. **Why that successor ignored it.** It had lost its target for a moment and begun a pre-vote, which
    the others rightly left unanswered. Nothing ends a pre-vote but a message from a target, and the
    volume had fallen silent. The Raft library takes `TimeoutNow` only from a follower, so `TakeOver`
    now makes the replica one first. Our guesses, four voters or a missing voucher, were both wrong.
11. **An extent was unreadable on all three replicas** (163760). Node 2's reads were failing, so it
    lost a map page. Then node 0 got an old disk, while node 1 was paused at entry 2665. We first took
    that for two lost copies, and for a fault of the simulator. But no data was gone: node 1 had all
    that the page had held, and entry 2666 was for another extent. The gap ran up to the applied entry
    all the same, and nobody could speak for its last index. It now ends at the page's own highest
    version, which a row keeps in place of the extent's, so it costs no memory. The envelope is as it was.
    That fix brought a worse bug, which a reading of the store found and no seed did: replay worked
    the gap out again, from a row that it might not have restored yet, and the extent then read as
    zeros. The gap is now a change of its own in the journal.
12. **A flooded volume made 25 writes a second** (1071790). A follower with too much unwritten drops
    an append, and the target learned of that only from its timer, 100 ms or more later. The follower
    now asks again once it has room. The scenario's 200 writes took 1.8 s, and take 0.2 s (simulated).
13. **EPERM for a write that had landed, five owners later** (428797). A volume remembers four former
    owners. We had just decided to leave that, since only a zombie can meet it, and then a seed did.
    Remembering more would only move the limit. The answer is now `Forgotten`, which the agent turns
    into EIO if it had sent the write before, and into EPERM if not.

The scenario for 163760 was wrong twice before it was right. A checkpoint had put the later entry in
the page too, and a page that is lost with the only other disk really is two lost copies. It now
asserts that no page was written in between, and ends the failing reads at the first lost page. It
fails without the fix.

## A page that was given up too soon

Seed 91179182, one of 400,000 in two sweeps, **lost an acknowledged write.** It was on two replicas. One of them failed all its reads for
300 ms, and so fetched that extent from the other. It recorded its own map page as lost, and then the patch, which took several
commits. Power failed between them, and the other replica came back with an old disk. No wrong data was served, but every replica was left with the same gap.

The patch's blocks now go in the journal first, and then the page is dropped with no gap at all. A test cuts the power after each commit,
and fails without the fix. The fault was as old as the rule that keeps unreadable copies; earlier sweeps had not met it.

## A trim with two edges

Seed 94085127, one of 200,000, **gave a trim ENOSPC,** where trims are promised to go on without room. One of its edges was refused, because it had
been widened from a write that the target had yet to apply. Such an edge gets one more try. But the trim's other edge was in flight behind it,
and sending that one again had already counted as the try. Now only a piece that was itself refused counts. A story in the agent's tests fails without the fix.

## A follower of a target that was gone

Seed 95064066, one of the next 200,000, **left a volume without a target** though three of its four voters were up. One of them had been cut off while its
target handed over and was removed. That shard stayed in touch, so the follower took its target for alive, and backed nobody when the next one died.
A review had [suspected this](review.md) an hour before, but could not make it happen: it takes a placement that changes in mid-move.
A candidate whose log has an entry of a later epoch now proves that the old target is gone.

## With racks and shards

All three were in the changes of members, and were found within 25,000 seeds of [the wider simulator](simulated-racks.md).

**A demoted target was followed for ever** (seeds 765, 1156, 2098). A target that moves away is demoted, and then hands over.
Its successor stood, which deposed it, but did not win. Liveness is kept for each shard, and the old target's shard was well,
so the other voters still followed it and backed nobody. A deposed voter says that it no longer leads by standing, but a demoted member never
stands. The volume had no target until that node restarted. A demoted member that knows of no target now sends `Resigned`, on a candidate's
timers. One message at the moment of stepping down would not do: a member may learn only later that it was demoted.
The scenario is `a_demoted_target_whose_successor_fails_to_win_says_that_it_has_resigned`.

**A step towards two racks came after a placement in three** (1000507, 1002865, 1015538). The target chose each step by
the placement that it had applied, though a later one was already in its log. So two voters came to share a rack when the log
said to use three. The next steps mended that, but meanwhile one rack could acknowledge a write. No step is now chosen while a placement is logged and not applied.
The scenario is `no_step_towards_two_racks_follows_a_placement_in_three`.

**One of two voters was swapped for a replica on a failing node** (1000162, 4087457). A volume had lost a voter with its disk, and
was also moving within a rack. The target swapped a sound voter for the new replica, which was on the node that had just failed. That
node failed again, and the volume needed a salvage, though its two other replicas had been whole throughout. At first we blamed the
simulator, and narrowed its envelope. The second seed came by damage that lay hidden, so the envelope was put back and the rule changed: a working voter is
swapped out only while there are three. The scenario is `one_of_only_two_voters_is_not_swapped_for_a_new_replica`.

That rule still let a voter go that was not current, as any is for a moment after a restart (805, 2731, 3689, 3716). The check that would have
said so had been [loosened](replaced-tests.md). Now no voter is swapped out while there are only two.
The scenario is `a_restart_of_one_of_only_two_voters_does_not_get_it_swapped`.

**A host lost track of a volume in mid-move** (5067660). All three replicas were moved while the host was cut off, and a rack was then
switched off before the move was seen to end. The volume kept its target and its majority. But its host knew only the old shards, which
were down or had erased their replicas, so requests waited past P4's 10 s. A controller told hosts of a placement only when the move ended,
and that waits for the third replica. It now tells them as it tells the target, and records that debt with the placement. The agent also
forgot any shard that a target's list left out, though the list might be older than the move. It now keeps a placed shard until a target has listed it.
The scenario is `a_host_that_hears_from_no_old_replica_finds_a_volume_whose_move_never_ends`.
A host that was out of the controllers' reach as well used to wait for the sweep, whose tries can be 12 s apart. It is now sent its pending updates when it joins.
The test is `a_host_is_sent_the_update_that_it_missed_as_soon_as_it_joins`, on real processes.

## A repair that never ended

Seed 7043344 **left a move unfinished for good.** No data was lost: the three voters were whole, and the damage was on the learner alone.

The learner's node had restarted, and too few witnesses had yet vouched for its disk. Such a replica is inactive, and ignores messages and alarms.
But it did not ignore its store. The scrub found flipped bits, and repair sent two fetches. The patches were ignored, and so was the alarm that would
have timed the fetches out. Once the disk was vouched for, the pass still waited for those two, so no other began. They also kept two of the
shard's four places for repair. Four such fetches would have stopped all background repair on that shard.

Any later alarm ends the overdue fetches, and a voter's election timers soon give one. So it took a learner, damage that was found before the
vouching, and a peer in reach by then.

An inactive replica now runs no repair. Damage only marks it as not whole, and the pass begins when it is vouched for. A halted target is inactive
too, and had the same fault. It also drops the fetches that it has under way, which no test covers. The scenarios are
`damage_that_is_found_before_the_disk_is_vouched_for_is_repaired_afterwards` and `targets_that_have_stopped_leave_their_shard_free_to_repair_other_volumes`.

## A known hole in the envelope

A disk that is replaced while its reads are failing goes on failing them, but no longer counts as the
harmed one. That is how 163760 came to harm two disks at once. It makes the simulator harsher than it
says, so it stays. A seed that loses both copies of a write in this way would be no bug.

## Mistakes in the simulator

- A blank disk could be too full to take a superblock.
- The scripted controller dropped a placement if it died before the volume was created.
- Nothing swept away a replica that had missed its dismissal, as the real controller does.
- A disk could be wiped when the others agreed on the members only in memory.
- The last comparison demanded that a rotten disk be readable, though rot in a cached map page can't
  have been found yet. It now accepts a refusal there, if that very read found the damage.
- The zombie's story counted fenced writes as soon as the VM was back. With a relay, that can be
  before they arrive. It now waits for them.
- When deletion was added, a late script met a VM with no volumes, and a deleted VM's old export was
  never closed, as the real controller's audit closes it.
- `drain`, in the scenarios, didn't wait for a request that a busy host took up a few µs later.
- Among 18 shards, the scripted controller took seconds to guess a volume's target. It now mostly asks where the volume is placed.
- The check of each step blamed a deleted volume for losing its voters.
- The check of a flush looked for an entry whose replica had since been erased, and made anew.
- A rack was chosen to be switched off, and the planner then moved a volume into two racks, to empty the only node of the third.
- The salvage drill cut the power to a learner that had yet to flush anything, and then expected it to have a copy.
