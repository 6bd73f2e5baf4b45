# Tests that were changed after they failed

A fault test that fails is a fault of the system until shown otherwise. Each change below was read
afterwards by someone who had written neither the test nor the change, with one question: can the
new test pass on a broken system that the old one would have caught? The verdicts come from reading
the diffs. Where a test was tightened, it was run again.

## Weaker, and now tightened

| Test | What had changed | What that let through | Now |
| --- | --- | --- | --- |
| libvirt, a guest paused by its agent's restart | One `virsh resume` became as many as it takes | An agent that answers with errors after a restart: each would just earn one more resume | It also demands that the restarted agent has failed no request |
| The simulator's last comparison of replicas | A rotten disk may refuse a read, if that read found the rot. That is P7, and right | It then skipped all of that replica's other blocks | It goes on, and judges every block that can be read |
| The small scale test | 40 nodes against 400 became 100 against 300, since four racks don't fill a node's share of peers | Growth of 1.5 was still allowed, for a step of three in place of ten | The limit follows the step: 1.21 for three |

## As strict as before

- **The zombie's story** waits up to 2 s for the first fenced write. The writes are held for 10 s, and
  the old assertion could come before them. It still fails if none is fenced, and every promise is
  checked throughout.
- **Crossing dials** is stricter: 500 finer interleavings in place of 199, and the same assertion.
- **Order and key updates on a connection** ignore `Pong`s at the host. The node sends those by itself
  to a host that waits, and neither test sends any. All else must arrive whole and in order, and
  another test counts the `Pong`s.
- **The benchmark excuses a killed agent's closed connections.** Only those open at the kill are
  marked, so a new one that the restarted agent closes is still an error.
- **The benchmark's blame** for two rival values changed which promise is named, not whether one is.
- **The traps for two planted bugs** were rewritten because they missed them. Each must still be
  clean without its bug, and name the same promise with it.
- **The simulator sweeps away a replica that missed its dismissal** before it demands that memory be
  free, as the real controller does. Data is compared as before.
- **The simulator harms a second disk only once the others have flushed** that all are whole. Before,
  it went by their memory, which is ahead of anything that they tell anyone. This makes such faults
  rarer under load; by how much was not measured.
- **The simulator's checker and its ending** later became stricter: a restarted agent's first read shuts
  out its last run's writes, and progress is demanded with a node still off.

## A second reading, of all that changed later

**One was weaker, and is tightened.** The fence's story of five owners took `Fenced` or `Forgotten` for a
write that never landed, whatever the count. It again demands the one right outcome at each step.

**One was dropped though it was not wholly wrong.**
`one_full_disk_gives_a_clear_error_once_another_node_stays_away` never passed, and was never committed.
It filled a disk, then paused another node for good, and demanded ENOSPC: first within 2 s, by mistake
for P4's 10 s, and then within those. Writes that were in the log when the node fell silent may yet
commit, so they can't be refused, and the full disk won't take them. Two tests replace it. One keeps
its faults, and demands every answer within 2 s of the node's return. The other swaps their order, and
demands ENOSPC within 10 s. Both are sound, but **together they are not as strict**. Run again, the old
story had no answer of any kind for 30 s, under all eight seeds. Nor is its demand impossible: a disk
could keep room for such writes. So the promise was narrowed, in PROMISES.md, and the system not mended.
It has been [since](bad-disks.md), and the test is back under its name, with more cases.

The rest are as strict as before:

- **The lost map page** needs two trims that no checkpoint has folded, and took for granted that no
  checkpoint closely follows another. That was wrong under one seed, and its set-up now waits for a quiet
  journal. With its bug put back, it fails.
- **The store's lost page** had asserted the gap that was that bug. It asserts the new one as exactly.
- **The two stuck neighbours** are unchanged, but hosts no longer send the copies that filled the shard.
  With the shedding taken out, both still fail.
- **The agent's tests** follow its new window, with exact counts. The limited volume is answered every
  100 ms, where a second's silence would now close the window, and must get the same 111 writes done.
  Two are stricter: no resend to a slow target, and no question before a reconnected one is tried.
- **The simulator's checker** excuses a halt or a refused read only after faults that the swarm never
  injects, and the stories that do inject them count each. It has two new rules. `drain` waits for more.
- **The swarm** has three new acts, so old seeds take other paths, as after any change. Where it grows
  volumes, they start at under one extent, and deleted ones are not read back. The first VM's always are.
- **The starved nodes** keep their assertions through a longer pause, and fail without the slack.
- **The longest bulk pause** is looked for five beats later, since it now builds up more slowly on purpose.
- **The story of a forgotten owner** fails without its fix. The wiretap judges `Forgotten` as it does `Fenced`.
- **A stranger's records** must now be refused outside the log. The test of deployment checks each config
  after its certificates exist. No workload and no rule of the benchmark's checker was changed.

## Later still

`a_huge_write_stops_pausing_in_time` demanded 4 to 7.5 s of sixty pieces in five writes, the 4 s being
when a write was urged. Such writes are now urged after a second, so it demands 1 to 4 s. The old
limits are kept by a second test, of the same sixty pieces as sixty writes. Checked by someone who did not
write it: the faults and the load are the same, and each upper limit is as tight or tighter.

**The wiretap and `Inquire`.** Seed 179924 said that a deposed target had served an inquiry. It had
answered the write that the inquiry asked about, which has the same tag and was sent before the next
epoch served anyone. The wiretap had let the inquiry take the write's place, and so also skipped its
checks of that write's entry. It now ignores inquiries. The seed is kept.
Someone who did not write it checked the trace and the change, and agreed.

**A third replica's small link.** `a_third_replicas_small_link_sets_the_pace_and_degrades_nothing` demanded
what [is no longer wanted](overload-rules.md). `a_third_replicas_small_link_does_not_set_the_pace` has its fault,
load and limits on waits, resends and targets. It demands 150 and 375% of the link where that demanded 90,
and a catch-up within 10 s where that demanded no snapshot. `links_that_are_all_too_small_set_the_pace_and_degrade_nothing`
keeps every old assertion, with all three links small. The unit test of late echoes now waits out the
leeway that they earn before it demands a loss.

**A flood of claims.** `a_flood_of_claims_is_pushed_back` demanded that a stranger's flood make the shard stop
reading its hosts, which was [a bug](review.md). The same flood must now take less memory than that, and leave it
reading. The old demand is kept for a flood from the volume's owner.

## A third reading: bad disks, narrow links and the missed creation

By someone who wrote none of it. Where it says *fails*, the guarded code was broken on purpose and the test was run.

**One demand was withdrawn, and the test was not wrong.** The third replica's small link used to slow its
volumes and keep three copies, and its test said so. That was given up on purpose, to keep P4, and PROMISES.md
says so. So in that one case its replacements are **not as strict**: they allow two copies for as long as the
link is full. P1 is untouched, and every other limit is the same or tighter. The first fails if no follower is
ever surplus, and the second if any narrow one is. But nothing was left to demand three copies on a link that is merely
long, and [that was broken](overload-rules.md). Two new tests demand it.

**One new test proved less than it seemed to.** `a_disk_that_has_lost_its_replica_does_not_pass_for_one_that_missed_the_creation`
passes even if replicas wait for no witness, since its old disk is exposed by the first beat.
`an_old_disk_that_is_taken_for_a_latecomer_still_waits_for_its_witnesses` was added, and does fail then.

The rest are as strict as before:

| Test | What changed | Verdict |
| --- | --- | --- |
| The lost map page | Its reads come back wrong, where they used to fail | A failed read no longer loses a page, so the old set-up told no story. It fails with its bug put back. |
| The target that lacks what the owner has seen, and its neighbour | One link lags by 10 ms, for 1.5 s | The set-up left to chance which of the two stories it told. The assertions are the same, and both fail if a target never halts. The 9 µs race could not be seen again: today they also pass without the lag. |
| Bounded space | 48 MiB became 52 | The stand-ins take exactly the 4. The peak is 51.04, so under 1 MiB is to spare. It fails without the cleaner. |
| A flood of claims | Split into a stranger's and an owner's | The old one demanded that a stranger could shut out every host. Each new one fails without its own limit. |
| Late echoes | The loss is demanded a second later | Looser by exactly the leeway, which PROMISES.md states. If prompt peers got it too, this would pass, but `a_target_that_loses_power_is_replaced_once_within_a_second` fails. |
| A queue's direction | Rounds to the nearest millisecond, and no longer down | The reader's own change: the distance now grows by 20 µs with each beat. The expected values are the same. |
| The archive's restart | The removal comes before the last save | A removal is no longer saved at once. A second test demands that it is saved unasked. |
| The store's model | A second rate of failures | The first is unchanged. Its disk can now also run out of room. |
| The simulator's last comparison | An unreadable block excuses a refusal, as a damaged one does | It used to be counted as damaged. It is still only on the one harmed disk, and only if newly found. |
| The swarm | Failing reads strike any disk, at 50 or 100% and no longer at 10%. Bad sectors, garbled reads and a filled disk are new, and creation goes on with two founders | Wider. But failing writes get under half of the draws that they had, and old seeds take other paths. |
| QEMU's `quit`; the benchmark's faults and checker | One write; renamed and split | No signal, order, limit or rule differs. No workload was changed. |

## A write behind a trim

`a_partial_write_builds_on_the_latest_write_or_trim_in_flight` expected such a write to go at once. It now
[waits for the trim](bad-disks.md), so the test has one step more, and the same
final assertion. An outsider found it as strict. The `transit.rs` unit test now rounds to the nearest millisecond.

## The independent check's tenant, on a full device

A trial failed because creating a volume was answered 507 while the only node of a rack was full. The
interface allows that answer. The check now accepts it while a device is full and for 10 s after, and still
fails it at any other time. The same new fault allows ENOSPC for writes and WRITE_ZEROES, and never for a trim.
A reader who wrote neither change found both right.

## The simulator's controller, and a host that returns

In seed 20097122 a late copy of an old command brought back an export that had been closed. All the shards that
it named had lost the volume or were down, so its zombie's write was never answered. The real controller closes
what is over whenever a host connects. The simulator's did not, and now does, after up to a second.

`another_replica_is_told_that_a_block_is_bad_only_once_it_has_long_been_unreadable` let its 31 s pass in one jump,
which must now change nothing. It asserts that, then lets the time pass by the second, and ends as before.

An outsider judged both sound, and the second stricter. Ordinary zombies live as long as they did. One that a late command
brings back is now closed sooner; with no controller in reach it would still wait, which the promises now say.

## The independent check's tenant, with no room

Two runs failed because a short-lived volume had every write refused, rightly, and so showed nothing. The tenant now
waits for room. The judge is unchanged, and a reader who did not write this found it as strict.

## A closed connection that was still open

`a_write_left_unread_in_a_closed_connection_never_lands` failed once under plain `cargo test`, where tests are threads
of one process. A child that another test is starting has a copy of each socket until its `exec`, so dropping the client
need not close the connection. The agent then rightly serves it. The test's steps were run 1,500 times in each of three ways:

| The client | Beside it | Writes that landed |
| --- | --- | --- |
| is dropped | nothing | 0 |
| is dropped | four threads that start processes | 613 |
| is shut down | the same | 0 |

The test now shuts the socket down, which acts on every copy, and shows the agent the same hang-up. It still fails if the
agent ignores that.

A reader who wrote neither version found it **as strict**. The steps, the limits and the assertion are the same, and the
agent sees the same hang-up from a socket that is shut down both ways as from one that is closed. With an agent that
ignores hang-ups it failed in 10 runs of 10. Neither version covers a hang-up that comes
[after the agent's wait](host-process.md), which now has a test of its own.

## An empty store's last stand-in

The story of a trim's edge on a disk with no room left 256 KiB free. It now leaves none, and
[the store was fixed](bad-disks.md) to pass it.

The fix makes `a_new_store_takes_next_to_no_space` untrue, though it still passed by looking too early. It now waits
for the one stand-in, and allows the same 256 KiB beside it. So it is **looser by 16 MiB**, on purpose. The tests that an emptied
store gives its space back are unchanged.

A reader who wrote neither version found the 16 MiB justified, but the new test **not strict enough**. It too looked too
early: it stopped at the first stand-in, and passed 20 runs of 20 with a store that keeps eight. That reader added a watch
of 2 s of the store's time, under the same bound. The test now fails 20 of 20 with two stand-ins, and passes 20 of 20 with one.

## An `Open` that says how far the last session got

By a reader who wrote neither version. *Fails* means that the guarded code was broken on purpose and the test was run.
The change itself had [one hole](fencing.md), which two stories and the model check now show.

| Test | What changed | Verdict |
| --- | --- | --- |
| A trim's edge on a needed disk with no room | Other trims use up a segment that may be left | **Weaker, and tightened.** A disk that is exhausted so has room again within 0.1 s, perhaps before its target has heard, and nothing limited how many seeds went that way. One of eight does, and most must now not. It fails if the follower, or the target, turns an edge away from an exhausted disk |
| A trim's edges, under a later write | The later write is sent after the refusal, and no longer before | **It lost a case.** A write sent before now gets ENOSPC, as any write behind a refused one does. The old order is back as a story of its own. The new one fails if the trim is tried again after the write |
| A write ahead of a refused one; a partial write behind a trim | The numbers go on; the write no longer waits | As strict. They fail if numbers start again, and if the trim in flight is overlooked |
| The model check | A repeated `Open` is no longer told apart | Stricter: each count is compared, and later runs write more. It did not ask who is told the count, and now does |
| The simulator's guest | No excuse for a trim's EIO | Stricter |

## Bounds that were set from measured values

The same reader broke the code behind each, and none is vacuous.

| Test | Broken how | Result |
| --- | --- | --- |
| A returning node on a slow disk | It makes no way; it makes eight times too much | 34,501 blocks, against a limit of 15,000; not whole in 60 s |
| The first lap | No priming | 10 MiB of new space, against none |
| Small writes; a device short of room; a restart; failing writes | Each one's own rule is taken out | Each fails |
| Survivors of hot extents | None goes round again | 29 MiB, against 22 |
| A block that outlives its neighbours | None goes round; no limit of age | 0 and 592 blocks, against 8 to 24 |
| Long flushes | The ring never shrinks | 4 MiB, against 1 |
| A thousand new volumes, and its watch | Two stand-ins | Fails. A busy machine could make it miss a second one, but not invent one |

**Two gaps.** All the ring's tests passed when a segment could be taken while its zeros were still being written. A new test
holds the zeros back, and fails then. And the store's model sent blocks round again in only 43 of 512 cases, 1,225 in all. A third
test, with a hot extent, did so in 128 of 128, 64,825 in all, and demands it of half. The other two are unchanged.
None of the three notices if a block that has changed meanwhile is sent round: that needs a failed read of the victim.

## The independent check's new faults

Read by someone who wrote none of them. No judge changed, and no earlier fault, limit or read-back is looser. Old seeds
take other paths. Two new faults see less than they might. `lose-claims-answer` counts its cut as an outage for every host,
though only one is deaf, so the others' waits go unjudged meanwhile. And nothing demands that `fill-two-devices` draws an ENOSPC, or
that the image makes a node prime: that must be read from the record.

## A cleaner that makes way

By a reader who wrote none of it. The test of a ring that shrinks went with that feature. Its successor's bounds were set
from measured values, and neither is vacuous: a cleaner that makes no way frees 15 segments under strain against 14 at ease,
and one that never hurries frees 14 afterwards. Both fail.

**A gap.** `Config::tiny()` lets the cleaner fall only 4 segments behind, so nothing bounded the space that the default of 30 takes.
Three new tests have tiny segments, the default's two settings, and flushes of 11 ms or 50 ms. The system passed them unchanged.

| Test | Broken how | Result |
| --- | --- | --- |
| Bounded space, given back when idle | No limit to the arrears, and four times the allowance; it makes no way | 80 MiB, against 67; too little space is taken |
| Near its capacity | It makes way up to the ceiling, and is never pressed | It runs low. The first break alone is not enough |
| Another program takes most of the device | It makes way up to the ceiling | It gives back 1.5 MiB, against 4 |

Beside the old cleaner, in 60 runs each, the new one ran low in the same runs, where neither could keep up. With 32 MiB live
it took up to 10 MiB (20 segments) more, which a program that shares the device can't have meanwhile.

The same reading found a hole in the agent's sessions. A write lands, its answer is lost, a second agent starts as the same
host, and then the volume moves. The resend got EPERM and not EIO, because a former owner was fenced before sessions were compared.
They are now compared first, and the reader's story is a test.

## The independent check's aims

Read by someone who wrote none of it. `fill-two-devices` drew no ENOSPC in a run, once it had to. It now waits for the first,
with an image of 1 GiB for 256 MiB, and then holds for the same 11.5 s. **Stricter:** the wait is no outage, and a run with no ENOSPC
in 60 s fails. A deaf host now excuses only its own waits, and EPERM to a request of one piece must mean that it didn't land.
No limit is looser, and each aim has a story in which it fails. One aim is inferred: a trim counts as caught behind a refused
write if its EPERM comes within 50 ms of an ENOSPC, which doesn't prove that the agent held it.

## Damage that is found during the last comparison

Seed 97168653 failed because a store refused a read in the simulator's last comparison. Such a refusal was fair only if the store had found new trouble since it
began on that volume. But its scrub had met the unreadable map page a moment earlier, while another volume was compared, and by then no shard hears of anything or repairs it.
**The test was wrong,** as a reader who wrote none of it agreed.

That reader found our first replacement looser: damage anywhere in a volume excused any refusal in it. It now has both things that the reader asked for. The store must have
reported damage in that very volume during the comparison, and must list a flaw in the very extent that it refused.

## A target that commits its own removal

A voter is now demoted before it is removed ([failure domains](failure-domains.md)), so it can no longer be elected with its
own removal in its log. `a_target_that_commits_its_own_removal_stays_until_the_rest_know` waited for just that, and failed.
Two stories replace it, with the same faults and the same 10 s. In one the leaver alone gets its demotion, is elected, and is cut off
as it commits. In the other it alone gets its removal, as before, and the rest must elect a target without it.

## A whole replica after a part-built salvage

The simulator's check that a whole replica has no gap on its disk (`check_whole`) allowed one only where a drive was damaged.
The [salvage drill](salvage.md) gives a second way for no replica to have a block, and failed the check in seeds 1, 2, 100 and others.
The check now also allows a gap in a volume that was salvaged from a copy with flaws. As before, the running store must have that flaw too.
Nothing changes for a volume that was not salvaged. The drill checks that such a volume is reported as unreadable.

## Salvage during a move within a node

`salvage_takes_the_whole_copy_while_a_replica_moves_within_its_node` waited in vain for its move, once the balancer ran several at a time.
It watched only n1, through reports a second apart, and an idle volume's copy took 0.4 s. It now slows every disk, and waits until any
node lists a part-built copy beside a whole one. **Stricter:** the new copy is known to lack half the data. The assertions are the same.

## The simulator with racks and shards

No assertion or limit of an earlier test changed. These did:

- **`two_thousand_seeds_keep_every_promise`** and the planted bugs draw [wider clusters and more acts](simulated-racks.md). The kept seeds run on flat clusters.
- **A move's leftovers are erased** when the planner says so, in every scenario. They used to stay until the final sweep.
- **The envelope** is wider: a disk may be harmed in mid-move, and a rack may be wiped.
- **The stories in `moves.rs`** took a promotion for the end of a copy. [A learner now waits](bugs-the-simulator-found.md#with-racks-and-shards) while there are two voters, so they look
  at its store, as the tests with real processes do. Each still fails with its planted bug.
- **Some new checks and faults were wrong at first,** and were corrected after seeds failed. They are the last five
  [mistakes in the simulator](bugs-the-simulator-found.md#mistakes-in-the-simulator). The salvage drill now spares a shard its power cut if nothing of the volume has ever reached its drive.
  The check of each step also no longer
  objected when a volume that has two voters swapped one for another. It does again.

## A node with a pool of drives

These asserted what the old store alone did. An outsider's [verdicts](#the-new-stores-tests-read-by-someone-who-wrote-none-of-it) are below.

| Test | Why it is wrong now | Now |
| --- | --- | --- |
| `salvage_takes_the_whole_copy_while_a_replica_moves_within_its_node` | It waited for the balancer to even out two shards of a node. They share one pool, and are always even | Lowering `cores` starts the move. The delay and the assertions are the same |
| `one_node_acknowledges_no_write_while_the_balancer_moves_a_replica_between_its_shards` | Likewise | Likewise, as `…_while_a_replica_moves_between_its_shards`. The second busy volume, which was there to make the shards uneven, is gone |
| `bash_completes_verbs` | `baton node dr` also begins `drive` | It expects both |
| `a_taken_port_another_core_count_and_another_cluster_each_stop_the_start` | `cores` may change | That clause is gone. `cores_go_up_and_down_across_restarts_and_no_replica_is_lost` checks what the refusal protected |
| `a_shard_that_cannot_open_its_folder_ends_the_node`, `a_store_that_cannot_be_read_is_kept_and_the_shard_starts_empty` | Shards have no folders | The same, of a node's only drive |
| The independent check's aim that the image makes a node prime a segment | Nothing is primed | The image must make a node write straight to fresh units, which is now how it takes new space |

## The simulator on the store with homes and a pool

No limit on a stall changed. Each of these asserted a mechanism of the old store. An outsider's [verdicts](#the-new-stores-tests-read-by-someone-who-wrote-none-of-it) are below.

- **`a_lost_map_page_is_refilled_from_a_laggard_when_the_third_disk_is_lost_too`** forced a checkpoint to put its data in pages. Checkpoints
  no longer write pages, so it waits for the idle store to fold, and asserts that it has. The fault and what follows are the same.
- **`a_segment_that_is_free_only_in_memory_keeps_its_data_through_a_power_cut`** waited for the cleaner. It now fills a segment with small
  writes, beside the homes that it had, and asserts that write-back has found that segment empty while the disk took no writes.
- **`a_needed_disk_with_no_room_for_writes_takes_a_trim_that_covers_only_part_of_a_block`** exhausted a store by taking its stand-ins away. Trims'
  edges in fifteen units now use up the last homes. **Stricter:** the disk must be reported `Exhausted` under every seed, where over half would do.
- **`a_replica_that_is_behind_for_want_of_room_gains_it_by_trims_and_catches_up`** has no trims in its background load now. A trim frees homes
  at once, so a chance one of a whole volume gave the disk room before the story did. The assertions are the same.
- **`two_filled_volumes_on_one_shard_of_two_are_parted_on_each_node`** is now `two_filled_volumes_on_one_node_of_two_are_parted_in_each_rack`.
  A node's shards share one pool, so none is fuller than another. It has two nodes to a rack in place of two shards to a node, and the same assertions.

And in the simulator itself:

- **The stories of moves within a node** give it two drives, so that one shard's log can still be slow and the other's not.
- **Flipped bits** spared a disk's last four durable writes. They now spare each shard's last three commits there, and no longer any root.
- **A drive that is too damaged to open** is emptied, as before, but it may now hold more than one shard's log.
- **The final check with a full disk** fills all of that node's drives, since one full drive of several is not a full node.
- **Stricter:** at each start, a shard must have all that it had flushed, unless its node was harmed. If it hasn't, none of its replicas may vouch again. Every drain must end.
- **The `journal` fuzz target** edits every page that was written, and can also forge the checksum of a label or a root.

## The store's own tests, on the log with homes

An outsider's [verdicts](#the-new-stores-tests-read-by-someone-who-wrote-none-of-it) are below. A test that is not listed has its old assertions. Some have a new name, with "log" for "journal"
and "write-back" for "the cleaner"; and some a new set-up that reaches the same state, since a page now comes from a fold and whole units bypass the log.

| Test | Why it is wrong now | Now |
| --- | --- | --- |
| `ring.rs`: `the_first_lap_after_a_bulk_write_takes_no_new_space`, `small_writes_never_wait_behind_zeros`, `a_device_that_is_short_of_room_is_not_primed`, `priming_on_a_disk_that_fails_writes_loses_nothing`, `zeros_that_are_slow_to_be_written_land_on_no_data` | Nothing is primed | Dropped. That the log reuses a few slabs is still tested. A slow write that might land on another's data is `a_home_that_is_trimmed_while_write_back_is_writing_it_is_not_reused_till_that_ends` |
| `primed_space_is_given_back_even_after_a_restart` | Likewise | `a_trim_gives_its_space_back_even_if_the_store_restarts_at_once` covers space that an earlier run left |
| `survivors_of_hot_extents_die_in_the_ring`, `a_block_that_outlives_its_hot_neighbours_stops_going_round` | There is no second lap | Dropped. `an_idle_store_comes_to_rest_though_an_entry_is_unapplied_or_a_block_is_ahead` checks that nothing goes round for ever |
| The model test `while_hot_blocks_go_round_again` | Likewise | `while_hot_blocks_are_written_back`, in over half of its cases |
| `the_cleaner_makes_way_while_flushes_are_long_and_catches_up_afterwards` | Flush time paces nothing | Dropped |
| `a_cleaner_that_makes_way_takes_bounded_space_and_gives_it_back_when_idle` | There are no arrears | `a_long_log_on_a_slow_drive…`: the same load, a bound that follows from the log's limit, and the same bound once idle |
| `making_way_does_not_run_a_store_low_near_its_capacity` | Likewise | `a_long_log_does_not_run_a_store_low_near_its_capacity`: the same sizes and a fuller one. The four header blocks are allowed beyond the capacity |
| `a_cleaner_that_is_behind_catches_up_when_another_program_takes_most_of_the_device` | The log may keep spare space | It must stay `Ample` as before, and must not grow into the 4 MiB that are left. It need not shrink by a further 4 MiB |
| `a_store_near_its_capacity_can_be_overwritten_without_running_low` | It measured against a capacity that was net of the cleaner's room | Nine tenths of the whole drive, at 192 MiB. At 64 MiB the fixed margin of 24 slabs is more than a tenth |
| `a_first_fill_is_not_copied` | Small writes are now written twice | A fill by whole units is never copied, and costs under 1.05 times its bytes |
| Four tests that an emptied store takes under 3 or 4 MiB | It keeps its log's floor of 8 slabs, where it kept one stand-in | **Looser:** under 5.75 MiB, with slabs of 512 KiB. `once_every_volume_is_gone…` adds that no unit at all is held |
| `a_thousand_new_volumes_take_one_stand_in_and_next_to_nothing_else` | Likewise | **Looser:** 9 slabs. The volumes may still add only 256 KiB |
| `a_store_that_is_empty_for_a_moment_keeps_its_stand_ins`, `a_roster_that_one_start_could_not_read…` | There are no stand-ins or rosters | The same steps, of the stock and of a root that names a detour |
| `either_copy_of_the_superblock_will_do_but_one_is_needed`, and the exits of `whatever_bits_flip…` | There are a label and a root. One shard's lost root must not stop the node | Either copy of each will do. With no label the drive is refused. With no root the store is a new disk, with no volume and nothing flushed |
| `a_damaged_header_in_the_middle…` | Only new notes end the report of a cut, where any change did | It saves notes |
| `a_bad_sector_under_a_dead_block…` | Nothing moves data that is at home | The dead block lies in the log, amid seven that must go home |
| `the_log_goes_round_a_sector_that_takes_no_writes…` | A rest closes the segment, so the sector would not be met | It has no rest before the fault, and one after it in every other case |
| `ten_thousand_idle_volumes…` | A new store's first checkpoint would image them all, during the count | The store runs for a second first |
| The model test's ban on `Damaged` events | When a drive leaves, each volume with a gap is reported again | No block or page may be counted as damaged or unreadable. `used_bytes` now counts a damaged block too |

## The four sections before the new store's, read by someone who wrote none of it

Every assertion that was removed or changed since 571e0bb was read too.

| Change | Verdict | Now |
| --- | --- | --- |
| The check of each step let one of two voters be swapped | **Looser, and it hid a bug.** The rule that followed seed 1000162 spared only a voter that was current, and any restart makes one not so. | The check is as it first was. It failed 4 seeds of 4,000, and [the rule is mended](bugs-the-simulator-found.md#with-racks-and-shards). |
| A whole replica after a part-built salvage | **Looser.** It excused a gap in any extent, so a new replica could be called whole without the data that the survivor did have. | It excuses only the extents that the salvaged copy lacked. |
| A target that commits its own removal | As strict: the same faults and limit, at the step where a leaver can now be elected. But nothing showed that the second story set up its race. | Both assert that the leaver alone has the entry. |
| Salvage during a move within a node | As strict. It takes the system's word for which copy is whole, but then reads every block. | |
| The stories in `moves.rs` | As strict. They end with the same demand, and each fails with its planted bug. | |
| The drill spares an unflushed copy its power cut | Sound. That salvage has not been answered, and its copy held nothing durable. | |
| The check of a flush skips a replica that was erased and made anew | Sound, at a price: on such a shard it would miss a false flush until the new replica is first durable. | |
| The other mistakes in the simulator, the wider envelope and the earlier erasing of leftovers | As strict, or stricter. A rack is switched off where a node was. | |
| The kept seeds | No assertion changed, but they [no longer replay their bugs](simulated-racks.md#what-went-wrong). | |
| The store's model closes a gap that has been written over (not listed before) | It follows an intended change, and is still exact. | |

## When hosts came to be told of a move as it begins

An outsider's [verdicts](#the-new-stores-tests-read-by-someone-who-wrote-none-of-it) are below.

- **`new_members_are_dialled_and_remembered_and_old_ones_forgotten`** now hears both of a move's announcements, the one that adds a member and
  the one that removes another. It used to hear only the last, and an agent now keeps a placed shard until a target has listed it. Its assertions are the same.

## The new store's tests, read by someone who wrote none of it

Each was compared with its original, by reading. The four that were tightened were run again. **No limit on a stall
is looser,** in the store's tests, the simulator, the tests of real processes or `check/`. Several limits on space are.

| Change | Verdict | Now |
| --- | --- | --- |
| The model test's ban on `Damaged` events | **Looser than it had to be.** It let any event pass, in any case. | It allows only `Damaged`, and only once a drive has left. |
| `a_long_log_on_a_slow_drive…` | **Looser, and not listed as that.** Its peak could be 112 MiB for 32 of data, where it was 67. The peak is 70.5. | 74 MiB. The 7 more are the price of the longer log. |
| `a_page_lost_at_any_point_of_a_checkpoint…`, and `under_hot_overwrites…` (not listed before) | The first skips an extent with no page, and the second a copy outside the log. So each could judge next to nothing. | Each demands that it judged enough. |
| `under_hot_overwrites…` again | **Looser.** The old store was allowed to spread, and did not. This one is given the shortest log. | Left: a real log goes round 256 MiB on purpose. |
| An emptied store; a thousand new volumes | **Looser,** as admitted: 5.75 MiB for 3 or 4, and 72 MiB for 16. Both are the log's floor, and neither grows with the data or the volumes. | |
| A neighbour takes the free space | **Looser,** as admitted. The store must stay `Ample` and shrink at all, where it had to give back 4 MiB. | |
| Overwriting at nine tenths full | Stricter in its share, which is now of the whole drive. **Looser** in that it says nothing of 64 MiB, where the next test reaches 78%. | |
| A store that can't be read; the lost root; the exits of `whatever_bits_flip…` | As strict on wrong answers. But **one protection is gone:** a store with a damaged superblock or checkpoint was set aside, and a shard with no root or checkpoint now starts empty and its space is reused. Only a lone drive that has lost a file is still kept. | |
| The nine tests in `ring.rs` | Rightly dropped. They counted primed or cleaned segments, and none had a limit on time. | |
| The store's other tests | As strict. Bounded space is stricter, at 48 MiB for 52. Reads of the log are tested with its cache off; only the hot model test and the counts of costs have it on. | |
| The simulator's five stories, the moves, and its own changes | As strict: the faults, limits and last assertions are the same. The story of a replica that gains room by trims has a quieter load, which only its set-up needs. Flipped bits spare a little more of each log's end, and no root. | |
| The two moves within a node, on real processes | As strict. Nothing tests the balancer within a node, which has nothing left to do there. | |
| The power-loss test (not listed before) | Stricter: one more round, and one more planted bug. | |
| The node's other tests, `bash_completes_verbs`, and the check's aim | As strict. The aim is easier to meet, but the judge's promises are unchanged. | |
| `new_members_are_dialled…` | The assertions are as exact, but **it covers less.** A host that hears only a move's last announcement now goes on dialling the old shard, until a controller next places the volume. That is intended, and costs a connection. | |

## A file system that another program has filled

`a_file_system_that_another_program_has_filled_shows_in_the_status` waited for its volume to be healthy while one node's file system was
still full, and failed. It was written while such a node could pass for ample, from its stock alone. The simulator showed that to be a bug. A
full node is sent no write that the others can commit, so its volumes are degraded until it has room. The test now waits for their health after the
filler is removed, with the same limit, and still reads every byte from that node alone.

Read by someone who wrote none of it, who agreed that the test was wrong, and found the replacement looser in two ways. It now has what that reader asked for: the volume must
be degraded while the node is full, and what is written then is new. That version failed once too, and our account above was
only half right: whether the node counts as full depends on how long its log is at that moment, since it can shrink that. With a pause of 3 s before the
filler, it stayed healthy. So the test now writes 128 MiB, which no log could make room for.

## Snapshots

No test was loosened. `Guest::assert_intact` now counts a disk's whole records and demands at least the synced ones, where it
looked at each of those: the same demand, with a count to return. The live page's test also expects a snapshot.

## Write-offs

A node no longer gives up a drive [unasked](write-offs.md).

| Test | Change |
| --- | --- |
| `a_drive_that_fails_is_given_up_while_writes_go_on…`, `a_drive_that_turns_read_only…` | They approve the write-off, as a controller does. Their limits are the same. |
| `a_nodes_last_drive_is_never_given_up` | It also asserts that no write-off is wanted. |
| `a_drive_that_was_replaced_in_its_absence…` | Unchanged, but **it covers less:** the successor no longer has the same number. That now takes 255 joins. |
| The simulator's seeds | A quarter of those with several drives also have outages, drawn by dice of their own. A node that lacks something starts only once the steward's rule allows. |

## Joining with tokens

These changed with the [way to install](keys.md).

| Test | Change |
| --- | --- |
| `the_example_configs_make_a_cluster_with_its_api_and_etcd_behind_tls` | It builds the same seven machines with `init`, `invite` and `join`, where it copied keys and edited files. Its assertions stay, but for `check`, which `init` and `join` now run themselves. "A second `cert authority` is refused" became "a second `init` is refused". |
| `a_saved_authority_issues_for_the_same_cluster_and_is_never_overwritten` | It lost its second half: a replacement must overwrite `ca.key`. The refusal of a second `init` guards a cluster's key instead. |
| The node's tests in `node.rs` | `each_shard_joins_before_it_reports…` failed, since the new message `Holds` comes before all else. The fixture leaves that one out, and the assertions stay. |
| `a_config_with_a_mistake…`, `systemd_finds_no_fault…`, `the_only_controller_takes_a_new_name…` | New paths, and no `--also-named`. |
| `exports_keys_and_tokens_are_closed_to_other_users` | Stricter: it also checks a controller's `ca.key`. |

## Snapshots in the store and the simulator

These changed with [layers](layers.md) and [clones](clones.md). Someone who wrote none of it has read them, and the verdict follows the table.

| Test | Change |
| --- | --- |
| The simulator's seeds | Half of those that are not flat also take, read, clone, revert and delete snapshots, drawn by dice of their own. That shifts the times of their faults, in the listed seeds too. |
| The simulator's check of refusals | With a disk short of room, ENOSPC is now also true of a trim that ends within a block, once the run has had a snapshot; and of a read of a clone or a reverted volume. Other runs are judged as before. |
| The simulator's check that a whole replica has no gap on its disk | The gap of a clone's or a revert's origin doesn't count, while the volume has that origin. |
| `a_few_hundred_seeds_take_the_store_down_every_path` | Stricter: it also counts snapshots, clones, reverts and sunk blocks. |
| The store's tests that build a `Want` or a `Patch` | They give the new fields their defaults. |

The listed seeds were **not as strict,** since a shifted fault may miss what it once found. Each now runs twice, with snapshots and without.
The check of refusals allows what [the guide](../docs/SNAPSHOTS.md#space-and-limits) now says, and a little more: it goes on excusing a clone's reads
once the clone is full. The rest are as strict.

That reader made one test stricter: `a_full_cluster_refuses_a_snapshot…` also demands that a revert is refused. And the store's tests add up
a snapshot's space from its steps, against the same figures.

## Targets that were asserted to stay on a sick node

[One judgement of health](health.md) moves them. Each test's other limits are unchanged.

| Test | It asserted | Now |
| --- | --- | --- |
| `a_shard_that_is_short_of_cpu_does_not_take_its_disk_for_slow` | A starved target stays. | Each moves exactly once, and the diagnosis names the CPU and not the disk. |
| `a_shard_that_is_short_of_cpu_does_not_take_its_link_for_small…` | The same, with a peer lost. | The volume that has lost a replica stays; the other moves once. |
| `a_target_on_a_full_link_is_given_longer…` | A target 200 ms away outlasts cuts of 400 ms, and is replaced within 2 s of its death. | It is replaced once, and nothing waits over 2 s from the start. A second test keeps the old assertions where all links are slow. |
| `a_target_that_could_do_without_its_full_link…` | The deleted rule of making way. | Through three bouts, that target moves once, and the one that has lost a replica stays. |
| `a_third_replicas_small_link_does_not_set_the_pace` | No target changes, and no write is sent twice. | Only the narrow node's targets may change, once. Up to 2% of the bytes may be sent again. |
| `a_full_link_that_every_majority_needs_carries_no_write_twice` | One change at most, through a full link and then a crash. | One for each. `targets_leave_a_narrow_link_once` holds the link alone to exactly one. |
| `queues_of_large_writes_move_in_time…` | One change at most, from either of two faulty nodes. | One for each fault, and no return. |

## A host's timers

`a_silent_target_is_reached_through_another_replica_until_it_is_heard_again` asserted that
nothing is relayed for 390 ms, which is [the rule that was deleted](host-timers.md). It now asserts the exact messages at 14,
15 and 20 ms, and the rest is unchanged. What the 390 ms protected has tests of its own:
`a_target_that_no_path_reaches_is_sent_nothing_twice`, `a_path_whose_answers_have_been_slow_is_given_longer` and
`a_target_that_is_only_held_up_is_sent_no_write_by_another_path`.

## One scheduler

These changed with [the scheduler](scheduler.md).

| Test | Change |
| --- | --- |
| `a_long_queue_of_writes_stops_pausing_in_time` | It failed at 3.8 s, which is too soon: its lower bound of 4 s asserted that a host urges its writes on only then. That bound is now 2 s, when a backlog counts as overdue. The upper bound is the same. |
| `a_returning_node_makes_way_on_a_slow_disk_and_still_catches_up` | It failed by repairing too much: it asserted the fixed pace, on disks that are late but have bandwidth to spare. It now asserts what the pace was for: small writes' p99 stays within twice the calm. It does so on those disks and on ones that are short of bandwidth. The least pace and the deadline are the same. |
| `disks_that_are_all_capped_and_equally_busy_change_no_target` | Its guard against there being no overload was a wait of over 100 ms, which the pause for bulk writers had supplied. One seed had 94 ms. The guard is now that under three quarters of the offered requests are answered. The load, the caps and the assertion on targets are the same. |
| `a_part_built_replica_needs_its_own_flag…` | It caught a rebuild half done by the fixed pace. The new disk is now slowed for that long instead. It also asserts that `status` gives the time left. |
| The agent's three tests of `Urge` | The same three stories now assert the backlog that each request tells of. |
| The unit tests of `window`, `lane`, `lanes`, `bulk` and `transit` | Deleted with their modules. `flow` has its own. |

## Gateways, and spreading load

None of these had failed on a fault. They named a mechanism that [gateways](gateways.md) or [spreading load](spreading-load.md) replaced.

| Test | It did | Now |
| --- | --- | --- |
| `a_replica_that_misses_its_volumes_deletion…` | It kept a node from the deleting controller by leaving that one out of its config. The order would now be forwarded, and the test pass for nothing. | The order is sent to the node's gateway while that is stopped, and the gateway is then killed. The assertions stay. |
| `each_shard_joins_before_it_reports…` | Each shard joined, and then reported. | `a_node_joins_before_its_shards_report…`: the node joins first, each shard reports, and there is one connection. |
| `a_target_is_shed_beside_a_lost_node…`, and three tests of `balance.rs` | They called the balancer of targets, which is gone. | `moves/load_tests.rs` asks the same of the planner in the model: a lost node, a full one, one very busy volume, a light load, and no return. |
| `a_saved_mark_is_never_lowered`, `each_request_counts_alike…`, and net's tests of listings | | New signatures only. |

## An outsider's verdicts, from the filled file system to gateways

Each was compared with its original by someone who wrote none of them. So was every other change to a test in those commits: the rest are renames and new
signatures. Each old test was wrong, or named a rule that was withdrawn. **No limit on a stall is looser.** Those that were tightened were run again.

| Change | Verdict | Now |
| --- | --- | --- |
| The filled file system, in its last version | As strict. It demands the warning, a degraded volume, and then all 128 MiB of new data from that node alone. | |
| The drives that are given up; the last drive; the outages | As strict, and the last two are stricter. | |
| `a_drive_that_was_replaced_in_its_absence…` | **It no longer tested its subject,** and 255 joins take under 0.1 s. | `a_drive_whose_number_has_come_round…` makes them, and checks that the numbers did clash. |
| The second `init`, for the saved authority | **Looser.** An `init` that overwrote the key and then refused would have passed. | The key must be the same afterwards. |
| The other tests of joining, and the node's | As strict. | |
| The two starved shards | Rightly replaced. But a target that stayed could cost no failover, and the move had no limit. | Nothing waits over 0.5 s. The worst was 0.27. |
| `where_all_links_are_full…` | **Looser, and not listed as that:** the lag was halved to 100 ms. At 200 ms on all links, the failover took 2.03 s. | 200 ms, as in the original. The followers' link recovers as the target dies, since the original's was never slow. |
| `a_target_that_could_do_without_its_full_link…` | **It had dropped its last act,** a fault on the successor. | That is back, and allows one change. |
| `a_third_replicas_small_link…` | **Looser than it had to be.** 5% could be sent again, and about 1% is. | 2%. |
| `queues_of_large_writes…`, `a_full_link_that_every_majority_needs…` | Looser by one change, rightly: there are two faults. The first says which nodes a target may leave. The second only counts, and leans on `targets_leave_a_narrow_link_once`. | |
| A host's timers | Stricter: it names each message and its time. | |
| `a_long_queue_of_writes…`, and the tests of `Urge` | As strict. Only a lower bound on a pause has moved. | |
| `a_returning_node_makes_way…` | Stricter. The least pace is the same, and it now limits the tail, on two kinds of disk. | |
| `disks_that_are_all_capped…`, `a_part_built_replica…` | As strict. Only their set-up and its guard have changed. | |
| `a_replica_that_misses_its_volumes_deletion…` | As strict, by reading. Nothing asserts that the order was lost, in either version. | |
| The balancer's tests | As strict. The model forbids a return in every story, where one test did. | |

The same reader made one change that nobody else has read. In half of the simulator's seeds, a node that loses power in a drive's outage loses its roster too.
That adds a fault to the recorded seeds 21, 22, 26 and 2541, and changes none of their dice. And the simulator's leader now weighs only the volumes that have been created.
A real one places none on a node that has never joined, but the simulator does, and seed 1293 then waited for ever.

Two tests asserted that a shard keeps its identity through a start that lacks the other of two drives, which [seed 3806](write-offs.md) showed to be unsafe.

| Test | Now |
| --- | --- |
| `a_drive_that_returns_old_counts_as_empty…`, `an_emptied_drive_costs_only_the_shard…` | With three drives, every old assertion holds. With two, the identity must change and the shard must keep its whole log. The limits on time stay. A limit on the blocks repaired, in 2fbeaa5, never passed: it counted the writes missed while rejoining. |
| The model test, and `a_drive_is_added_and_another_drained…` | Their rig records a drive's removal in a roster, as a node does. The assertions stay. |

Someone who wrote neither version read these, and found them **as strict.** The one assertion that is reversed, for two drives, demanded the very thing
that lost writes. The new tests cover both sides of it: a log that has left a drive, and a root that only one of three drives has.

## A second old disk, before the first was found out

Seed 501172 (at 5158200) left a volume without a majority. One node came back with an old disk and held none of the volume, so the simulator thought that all had recovered,
and gave a second node an old disk. The first was then made a voter, and only afterwards learnt from the catalog that it was old. That is two lost disks at once, which no promise
covers. Nothing acknowledged was lost. The simulator now waits for an old disk to be found out before it harms another node.

## A second outsider's verdicts, from health to seed 501172

The tests of health, the scheduler and a host's timers were compared with 571e0bb once more, by someone who wrote none of them. That reader agrees with
the verdicts above, but for the first two rows. The tests of gateways and keys were not read again.

| Change | Verdict | Now |
| --- | --- | --- |
| `disks_that_are_all_capped_and_equally_busy…` | **Looser, and outside the exception.** Its guard asserted no rule. Nothing was left to show that targets stay while requests wait over 100 ms. | A second test has the old guard and assertion, on disks that are capped three times lower. |
| `a_full_link_that_every_majority_needs…` | **Looser than it had to be.** Any volume could change its target twice. | Only the full link's targets may. The kill may change each once, and the healthy node's must stay. |
| The simulator waits for an old disk to be found out (seed 501172) | Sound. The old test already meant to harm one node at a time, and overlooked a node that held no replica yet. No assertion changed. A second fault now comes later in some seeds. | |
| A node loses its roster in half of the outages; the leader weighs only created volumes | Stricter, and sound, by their description. | |
| With snapshots: the seeds, the gap of an origin, and the store's counts | As strict. Only the origin's own version is excused, and only while the volume has that origin. | |
| With snapshots: ENOSPC for a trim's edge, or a clone's read | **Looser,** as admitted, in runs that have both a snapshot and a full disk. The read stays excused after the clone has been filled. | Left. |

## The cold log

These changed with [the cold log](cold-log.md).

| Test | Change |
| --- | --- |
| `a_log_whose_drive_returns_old_is_given_away_by_the_other_drives` | Its store has no cold log. With one, it failed its own precondition: that the last run lands on the second drive. Its assertions stay. |
| All that use `Config::tiny()` | Unchanged, but their stores now have a cold log of 4 MiB, so fewer of their blocks go straight home. |
| `a_few_hundred_seeds_take_the_store_down_every_path` | Stricter: the seeds must reach the cold log too. |

Someone who wrote neither version read these. The first and the last are **as strict.** The second keeps its assertions, and goes home less often: in 1,000 seeds
about 420,000 blocks are written back, where it was 840,000, and 170 write-backs are torn, where it was 210. That is enough while the planted bugs
in write-back are still caught, which their tests demand. No test filled a store that had a cold log, and [that hid a bug](cold-log.md#what-went-wrong).

That reader changed `the_blocks_of_a_store_match_the_samples`. It failed in 2 runs of 12 on a busy disk, and in none in memory. Its clock is
the rig's, and races ahead while a real read is under way, so the store gave the drive up for hung. Its store now waits for ever. The assertions stay.

It also changed two tests of snapshots, each of which failed once on a busy machine.

| Test | Change |
| --- | --- |
| `a_snapshot_whose_controller_died_is_finished_if_its_markers_landed` | It stopped the agent, which may wake to a reset connection and never read its order. Slow drives now hold the markers up instead. The assertions stay. |
| The benchmark's `snapshot` event | It dropped a call for an export when the host went down, and that call could take effect after the one that closed the export. It now awaits the answer. |

## An old catalog is no longer used

Four tests in `late_calls.rs` described what a controller did with a catalog that it had lost or that was restored. It now does
[nothing until a rebuild](catalog-rebuild.md), so they changed with the behaviour, and not after a failure.

| Test | Now |
| --- | --- |
| `a_controller_that_has_lost_its_catalog_erases_and_closes_nothing` | It waits for the advice to rebuild, and not for four members to be turned away. The rest stays. |
| The three that restore a backup | Each rebuilds after the restore. One had demanded that a moved VM's disk be *closed*, and now that it still takes writes. One first ends the removal that the rebuild has recovered. |

## Write-back in short turns

| Test | Change |
| --- | --- |
| `a_log_whose_drive_returns_old_is_given_away_by_the_other_drives` | It failed its own precondition again, since which drive gets a unit depends on write-back's timing. It now overwrites one run after another until one lands on the second drive, and takes the old image just before that. Its assertions stay. |

`a_disk_can_be_taken_away_and_the_lead_cannot` had failed since connections let a claimed attachment lose its lead volume. It now demands the
refusal of an export that is not claimed, and success for one that is.
`a_move_that_is_under_way_at_the_loss_is_finished` then failed once, on its demand for a move in the rebuilt catalog. The members had already changed, so
rightly there was none. Its log showed a real fault: the old node counted as removed at once. It now demands that the removal waits. A test of the plan has the move.

## A third outsider's verdicts, from snapshots to the cold log

Every change to an existing test or to the simulator's checks since b50d6cd was compared with its original, by someone who wrote none of them. Those not
named here are new signatures, or only add to a test. **No limit on a stall is looser, and no seed has changed.** Those that were tightened were run again.

| Change | Verdict | Now |
| --- | --- | --- |
| `a_full_link_that_every_majority_needs…`, and both `disks_that_are_all_capped…` | As strict as the second outsider meant. The second test has the old guard and assertion, under a lower cap. | |
| `a_disk_can_be_taken_away…` | The rule is safe for P5 and P6. The lead volume only decides between a switch and an abort. It may go only once every claim is committed, and a disk leaves only after any migration has ended. But the test did not look at what the agent then serves. | The former lead refuses a write, and the last disk takes one. |
| `a_controller_that_has_lost_its_catalog_erases…` | **Looser.** One node's word brings the advice, so the host might not have come back yet to have its export closed. | It waits until every node and host is connected. |
| The three in `late_calls.rs` that restore a backup | Rightly changed, and the moved VM's is stricter. `catalog.rs` has what happens before the rebuild. | |
| `a_move_that_is_under_way_at_the_loss…` | As strict. The demand that went was a race. | |
| `a_controllers_machine_that_is_restored…` | **Looser, and not listed:** its load was put off until the nodes were back. No limit on a stall holds while all are paused, but nothing was left in flight. | Each busy disk has a write waiting throughout, which must succeed. |
| `a_store_that_fills_up_faster_than_its_cold_log_empties…` | **Looser than its draft, and not listed.** It stopped at the first sign of a shortage, and had dropped three cases. | It goes on until space is scarce, in all seven. |
| `a_log_whose_drive_returns_old…`, twice | As strict. Only its set-up has changed, though it no longer has a cold log. Zeroing the log's first lap changed no test. | |
| The two tests of seed 3806 | As strict with three drives. With two, the old ones demanded what was unsafe. | |
| The device test's script | Stricter. Its waits now have a limit, and its agents no longer inherit a device. The two devices that stay at the end are those of its pretended reboot. | |
| Cinder's `service_down_time` | Sound. It is Cinder's own timer, and no limit on Baton. So nothing shows that the driver never holds up Cinder's heartbeats. | |
| The simulator's excuse of ENOSPC for a clone's read | **Wider than [the guide](../docs/SNAPSHOTS.md):** it lasted for ever. | Only if the volume was filling while the read was in flight. It still does not ask which blocks were lacking. |
| `the_blocks_of_a_store_match_the_samples`, `a_snapshot_whose_controller_died_is_finished…` | As strict. The first is no test of faults. The second now leans on a delay of 2.5 s, and fails if its markers land before the kill. | |
| `a_shard_has_as_few_peers…` | **Looser, and not listed:** the fewest peers are 4, where they were 6. That is the rule of [copysets](scaling.md). A new test demands 10 peers for each node of four shards. | Left. |

## A node that was still trying a paused controller

`each_machine_keeps_one_connection…` failed twice. It took starting a VM on each host to need every node, and so counted nine machines at the last controller straight
afterwards. But a creation needs two nodes. The third was within the 3 s for which it tries a controller that has just been dialled, and that one was paused.
The test now waits for that node until 6 s after the kill, which is what one call gives a host. An outside reader agreed that the old test was wrong. The new one is looser for that node alone,
and as strict as the design allows. That reader also found none of the section above's tightened tests looser.

## A kill that fell between all moves

`a_new_controller_completes_what_a_killed_one_left…` failed once, on its guard that each of three kills interrupts a move. Its 24 callers share commits, and
the log shows their aborts answered together, 9 ms before the kill. It still needs three kills that interrupt a move, out of six at most, and checks every kill's outcome as before.

## Races in the harness, and the simulator's false alarms

No limit, workload or seed has changed, and nothing is tried again.

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| `Process::pause`, and so each test that expects silence straight after it | It returned once SIGSTOP was sent. A shard ran on until some thread had a CPU to take the signal. | It returns once no thread runs. | As strict, by reading: a pause is as long, and now complete. |
| `a_starved_node_loses_its_targets…` | A busy machine did not run the node between two pauses, so it was rightly replaced as lost, and not as sick. | The next pause waits until the shard has had a turn. A pause is still 150 ms, and the history must still say "was sick". | As strict, by reading. The node may get more time between pauses, which makes its sickness harder to see, and it must still be seen. |
| Five looks at a node's drives straight after its restart, in `drives.rs` | Until the controller can ask the node, it lists the drives of the run before. | They first wait until the node answers a call that changes nothing. Each then looks once, as before. | As strict, by reading: the wait says nothing about the drives. |
| The exact counts of target changes in `bench::sick`, `bench::faults` and `maintenance.rs` | Other work on the machine starved nodes, which is a fault that the test had not asked for. It also slowed the calm, against which sickness is judged. | Their processes run at the highest priority, where the tests run as root. The counts stay. | As strict for the faults that they inject, by reading. But they now outrank the tests that run beside them, and may starve those. |
| The simulator's start of a node (seeds 23011150, 31006375 and 31014495) | A drive was written off, the other was emptied and became a new pool, and the roster was lost. The node rightly refused to choose, and that counted as a failure. | The simulated operator erases the drive that was written off: only for that error, only with no roster, and only after an approved write-off. | As strict, by reading: if the other pool is on any drive that was not written off, the error comes again, and the run fails. |

**The judge of origins' gaps** (seeds 31014177 and 31022059) was checked by someone who didn't write the change, and **is as narrow as it can be.** A replica says that it is whole
up to some entry. The judge used to compare its disk's gaps with the origin that the disk has when the answer leaves. It now takes the origin as of that entry, and each gap only up to that entry.

- It newly excuses a gap whose part up to the entry is exactly the origin's one version. That needs the disk to have gone past the entry, by ending the origin or by merging a later gap into its own.
  Both halves were excused before, each alone. A gap with any other version up to the entry still fails.
- It is stricter where the disk still has an origin that had ended by that entry.
- An origin that it has no record of excuses nothing. Every end of one is recorded, as it is applied or installed, and each salvage has a record of its own.
- Seed 31039833, a true false claim beside a revert, still failed with it, and the planted `whole-before-durable` was still caught.

## A guest that made a file in its next disk's way

| Test | Change | Review |
| --- | --- | --- |
| `a_guest_that_has_had_a_disk_replaced…` | Its guest removes the plain file that `dd` makes in `/dev` if a disk leaves at that moment ([L20](bugs/L20-disks-swapped-after-a-replacement.md)). Its steps, limits and judgement are as before. | As strict, by reading: only a plain file is removed, and no disk is one. |

## Keyed sums, and a checkpoint on a written-off drive (L7, L17)

- The store's tests find a page by its first block's sum. They now work that out with the store's key. As strict, by reading.
- The simulator's sectors end with their own CRC, and `origin` compares every byte, as before. Stricter: with the old CRC put back, 8 of 2,000 seeds fail.
- The simulator's judge of what is durable counts a drive that has just been written off, if a start without it would ask, and for two checkpoints at most (seed 31007157). Read by a reviewer: it alone would excuse a shard that never made another checkpoint, but `a_shard_whose_checkpoint_is_written_off…` demands one at once. Together they are as strict.

## One meaning of "whole"

| Test or judge | Why it changed | Now | Review |
| --- | --- | --- | --- |
| `a_clone_follows_a_source_that_moves_away_from_all_that_it_knew` | Two of the clone's members shared shards with the source, and the third now fills from them, so the clone was full before the source had moved. | Six nodes, and no member on a shard of the source. All three must follow it, where one had to. The fault and the limits are the same. | **As strict.** It fails if the clone ignores the source's move. |
| The simulator's judge of a replica's claim to be whole | That claim is now two: `repaired`, which is the old one, and `is_whole`. | `repaired` is judged as before, except while EIO is excused (next row): it may then have gaps that no source can read. `is_whole` has no excuse for that, for damage, a salvage or an origin. | **Sound, and now tightened.** Without the excuse, seeds 1035 and 1259 fail on `repaired` alone, over 30 s into a failure of all three drives. Nothing is erased on that flag. But the excuse also covered a gap that was closed and not yet flushed. The running store must now lack that extent too. |
| The simulator's judge of EIO | Reads now fail for longer than a store's patience, and EIO is then the documented answer. | In those runs alone, EIO is excused from 6 s after the fault begins (30 s on the fastest clock) until 3 s after it ends, and only if several nodes are struck or one has been harmed. Every block must still be read back at the end. | **Sound, and wide.** It hides no loss. It covers every volume and starts at 6 s, so it would hide an early or needless EIO in those runs. The other runs judge EIO as before. |
| `a_read_is_answered_from_a_learner…` | It passed without its fix. | The learner is cut off earlier, for 8 s and not 4, and must still be a learner while the read waits. The read has its 10 s. | **Stricter,** by reading: the fault is longer, and the read has 10 s in all, as before. |
| The search for a seed that catches a planted bug | One took over five minutes, of the eight that a test may have. | The same seeds, eight at a time. | **As strict,** by reading: it finds the same first seed, and still runs that without the bug. |

## The wait after a reboot

A node that reboots while another is away [must wait](bugs/L1-old-disks.md). These tests demanded progress in just that state. `wait_in_doubt` demands that a node reports the wait within 4 s,
and that nothing is answered, with an error or otherwise, for a second more.

| Test | Before | Now | Verdict |
| --- | --- | --- | --- |
| The simulator's progress with one node off | It healed all faults and switched a node off at the same instant. | If that demand fails while nodes that have rebooted report the wait, the node returns or the operator trusts the disks. The same demand is then made again, with its 10 s. | **Was looser, and is tightened:** one volume's wait excused every VM's. Each VM that is held up must now have a volume that a node names. |
| The simulator's progress at the end | A node that stays down for a write-off did not matter. | Likewise, with the operator's word, and only while some node is still down. It also demands that every doubt ends. | The same, and tightened likewise. It excuses [H27](bugs/H27-a-power-cut-that-kills-a-drive.md), which is open and has a test of its own. |
| `a_node_that_missed_a_volumes_creation_makes_a_majority…`, `a_leftover_is_kept_while_a_power_cut…`, `a_salvage_that_reaches_its_node_after_the_others_are_back…`, `a_salvage_that_reaches_its_node_after_a_reboot…` | Two rebooted nodes served without the third. | `wait_in_doubt`, the operator's word, and then the same demand and limit. The first has a twin with no reboot, which needs no word. | As strict, by reading: the wait is demanded, and not merely allowed. |
| `a_new_target_that_lacks_what_the_owner_has_seen…`, `one_that_has_begun_a_history_of_its_own…` | An old disk was elected, and the owner's word stopped it. | It is elected only after `wait_in_doubt` and the operator's word, so the target is off for 5 s more. The rest is as before. | As strict, by reading. |
| `damage_that_is_found_before_the_disk_is_vouched_for…` | A restart kept the replica inactive for 15 s. Now it repairs itself meanwhile, so the test's premise failed. | A reboot keeps it inactive. | As strict, by reading: the replica is inactive for as long. |
| `a_controller_that_has_lost_its_catalog_vouches_for_no_disk` | It demanded a wait after a mere restart, which is H17. | The node reboots. | Rightly changed, but **it proves less:** a rebooted node waits for the absent one whatever the catalog says. That an empty catalog vouches for nothing now matters only beside an emptied disk, or for a lone voter. A reviewer added `…vouches_for_no_disk_beside_one_that_is_emptied` for that. |
| `acknowledged_writes_survive_power_loss…` | The machines' memory was not modelled. | Each power cut removes `runtime`. | As strict, by reading, and truer: all three return, and nobody is asked. |
| `a_rebuilt_catalog_is_a_witness_against_an_old_disk…` | It would now pass by the bookmark, with no catalog. | The node reboots, so only the catalog can tell. | As strict, by reading: without the reboot it would have been weaker. |

## Trims of zeros

This is for [the fix of K8](bugs/K8-trims-of-an-empty-volume.md). No limit, workload or seed has changed.

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| The stand-in for other replicas in `everything.rs` | It chose a patch's blocks as the store used to. | It adds the zeros between gaps, as the store does. Reads are judged as before. | As strict, by reading: it makes patches, and judges nothing. `three_replicas.rs` checks those of the store. |
| The store's `model.rs` | It gave a trim's version to every block of a known extent. | A block that is zeros keeps its version, unless its extent has a gap or goes whole. Bytes are judged as before. | As strict, by reading. It still predicts each block's version exactly, by the new rule, and its bytes as before. The tests of snapshots beside it became stricter: they no longer excuse an unmarked trim. |

## The name of a Cinder VM's attachment

| Test | Change | Review |
| --- | --- | --- |
| `openstack/tests/test_cinder.py` | It looks for a VM's attachment under `INSTANCE.PROJECT` ([K13](bugs/K13-another-project-joins-a-vm.md)). Nothing else differs. | As strict, by reading: only the name differs, and every assertion stays. |

## Two volumes with one name

| Test | What was wrong | Now | Review |
| --- | --- | --- | --- |
| `of_two_with_one_name_the_earlier_is_renamed_kept_and_detached` | It told the earlier by a clock, and demanded its detachment though its host had not answered. Both were [W6](bugs/W6-rebuild-renames-a-live-volume.md). | The same demands, once the host denies the export, by id and against the clock. With the host silent, the volume keeps its name and its VM. | As strict, by reading: every old demand stays, and the clock now points the other way, so a rebuild that heeds it fails |

## Two tests of hostile hosts (W1, W5, W12)

- `a_host_touches_no_volume_that_is_not_its_own` demanded a refusal of a claim under a generation that the volume has never heard of. That refusal was W12. It now also takes a route for just those two requests, which takes no turn in the log either. Reviewed and run: as strict. Only a claim and an `Open` under the unknown generation may get a route. `Committed` still fails it, and so does any change to the volume or its data.
- `a_host_that_floods_a_controller…` waited for an export to be closed on the catalog's word alone. The controller now asks the host about it first, and the test's host answers. Its limits are the same, and count those questions too. Reviewed and run: as strict, or a little more so. The last export must still be closed, any other command now fails it, and the questions count towards the same 20.

## The random runs' excuse for a wait after a reboot

A second reader checked its two latest changes. That each stalled VM must have a volume which `status` names as waiting is **stricter**. That a running node which waits for a write-off counts as
away is **looser:** it excuses [H27](../docs/KNOWN-ISSUES.md), which is open, and must go when that is fixed. Either way the run must go on after the operator's word, and lose nothing.

## A log that can't be read

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| `a_header_that_cannot_be_read_is_not_taken_for_the_logs_end` | It demanded that the start fail, which was [the bug](bugs/H13-an-unreadable-sector-in-a-log.md). | With the same fault, it demands that the store knows that it has lost writes. A new test demands that this needs a write-off. | As strict, by reading: a start that took the sector for the end still fails it. |
| The simulator's start of a node | It erased a damaged drive whatever the error. | That is a failure, but for a damaged drive of which neither label is left. The node names that one and asks the operator, who erases it. | Stricter, by reading: it excuses fewer errors. |

Seed 1643 then failed on the stricter form. A clone's reads waited for its source, which `status` named as waiting. The judge now follows a clone to the volume that it still fills from. A reviewer, by reading: **the test was wrong,** and the change is narrow. The clone's writes queue behind partial ones that must read its unfilled blocks. But `status` named only the source. It now names the clone too.

## Two tests that passed by chance

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| `a_root_counts_for_nothing_on_a_drive_that_the_other_still_takes_for_drained` | It needs the second drive to keep an old root. But its failed writes landed by chance, and its seed happened to lose them. With one more place, they landed. | Those writes never land. The demand is the same. | As strict, by reading. One line makes certain what the story assumes, that the second drive keeps its old root. The steps and the assertion are the same. |
| `an_answer_from_before_a_forgotten_acknowledgement_was_counted_is_not_relied_on` | It gave a write 93 ms after the end of a cut, where the simulated TCP waits for up to 200 ms, by chance. So any change that moved the dice could fail it. | The path holds everything back for the same 150 ms, with no chance wait. All limits and demands are the same. | As strict, by running. It passes as it is. With the second round of questions taken out of `doubt.rs`, it fails with FreshReads: an acknowledged write is lost. So it still catches its bug. |

## Signed revocations

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| `a_revoked_node_cannot_keep_out_the_peers_that_come_late…`, and `with_no_controller_a_returning_node_takes_its_peers_word…` | The honest peers were given the revocation by a direct call, which leaves them no [proof](bugs/K15-accusations-of-a-revoked-node.md) to show. | A controller tells them, and is gone before they dial. The faults and the demands are the same. | As strict as before, by a tester's reading of the diff. The faults, limits and assertions are unchanged, and the controller is gone before the peers dial. Their liar still uses the old message, which is now simply dropped. Lies in the new one are covered by `one_peer_that_knows_outweighs_any_number…`. |

## Waits and refusals while faults last

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| The simulator's judge of P4 | No wait was judged until all was healed, but beside one node that was off. | A quarter of the runs then get one or two of 22 faults, for good. Each read and write must be answered within 10 s, if all of its VM's volumes have two working nodes that reach each other, and the hosts reach one. The load is light, and loss is at most 10%. A node whose drive holds its reads counts as working until its log has waited for a second. It found [H32](bugs/H32-drives-that-hold-reads.md). | Stricter, by reading. It adds a drill after all else has been judged, with dice of its own, and takes no check away. It does not judge a node's majority once a drive that holds its reads has stalled that node's log for a second, nor deep queues or large requests. |
| The simulator's judge of EIO | While reads failed for long, it excused EIO on every volume, from 6 s on. | Each refusal that a target sends must also be of a read with a block that no running member could supply while it waited. And none may come until 30 s after a drive first failed, unless some clock has run fast. | Stricter, by reading. It only adds demands. A member whose drive fails any share of its reads, or that has any gap in the extent, counts as able to supply nothing. So it would not see EIO from drives that are merely flaky, once 30 s have passed. |

## Reads on full nodes

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| The simulator's guest, and its reader of snapshots | They excused ENOSPC for a read of a filling volume, which was [the bug](bugs/W10-reads-that-needed-room.md). | No read may get it. | Stricter, by reading. Both excuses for ENOSPC on a read are gone, and nothing was added in their place. |
| `a_read_of_a_clone_that_has_no_room_to_be_filled_gets_a_clear_error` | It demanded that ENOSPC within 5 s, from a clone whose source lent nothing. | `…waits_only_for_its_source`: the read is held with no error while the source lends nothing. It gets its data within 5 s of that fault's end, on disks that are still full. | Stricter, by the diff. The old demand was the bug. The new one keeps the limit of 5 s, allows no ENOSPC, and checks that the read had waited and that the clone is still unfilled. |

## Deletions

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| `a_deleted_volume_stays_deleted_through_a_rebuild` | It demanded 204 for a deletion with every node down, which [can't outlast the catalog](bugs/W17-rebuild-answers.md). | With the same faults, a deletion that got 204 must stay. One that got 503 is repeated, and must then outlast a second loss. | As strict. The faults are the same, and the old code fails it as before: 204, and then the volume is back. It no longer demands a 204 that no node could keep. Its branch for 503 deletes with all nodes up, so the tombstone on a lone node is left to other tests. |
| The tests that bring back what only one node of three knew to be deleted: those of L40 and L45, and `a_new_snapshot_is_not_answered_with_a_deleted_one…` | They demanded 204 for those deletions, which was [W17](bugs/W17-rebuild-answers.md). | They demand the 503 that says so. Their faults and other demands are the same. | As strict, by the diff. The faults and later demands are the same. Every answer must be 503, and the last must name the missing confirmation, so the old code fails them. |
| `deletions_that_their_own_nodes_missed…` | Likewise, with one spare node. | It has three spare nodes, and one of them is down for the rebuild. | As strict, by the diff. It still demands 204 with all of the volumes' nodes down, and the same outcome. A node that heard is now down for the rebuild, which is harder. It no longer covers a lone tombstone, which now confirms nothing. |
| `a_deletion_is_not_confirmed_while_only_the_catalog_has_it` | Likewise, once one node was back. | It demands 503 then, and 204 with two. | As strict, by the diff, and it adds the 503 with one node. Two nodes now hear, and both are up for the rebuild, so it does not show that either would do. |
| `a_leftover_makes_no_tombstone_final…` | It demanded that no row be written, but a leftover with no row makes the catalog old for good. | The same survey's rows go into the next rebuild, which must keep the volume. [Real processes](bugs/L45-undated-tombstones.md) show that nothing is erased in between. | Sound, but narrower by itself: it shows that the next rebuild keeps the volume, and no longer that nothing can be erased before. By reading, the two tests on real processes with a backup and with empty folders cover that, though neither has an old copy in sight. |

## Write-offs after a reboot

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| Tests that salvage by the command line after an incomplete rebuild | The command now [asks for more](bugs/W42-a-host-was-not-told-of-a-salvage.md). | They add `--others-are-stopped`. Nothing else has changed. | As strict, by the diff. Two calls gain the flag, and one test also demands the refusal without it. |
| The simulator's progress at the end, again | In seed 81002580 the waiting node had entries at stake that neither other voter had. That wait is right. | It is excused too, with the same demands after the operator's word. | Looser than the form before it by one case, and still stricter than the first form. That wait is right: the node has an entry at stake that no other copy has, and a voter is in doubt. The judge takes the node's own word for what is at stake, so it would excuse a node that overstated that. The README's row for H27 does not name this case, though LIMITS.md does. |
| The simulator's operator | Seed 920002198: a drive of an earlier pool returned while its node ran, after the roster was lost. The node rightly refuses to start, and the operator acted only if no start had come between. | The operator takes out that drive then too. | Sound, but a little wider than its row says. It acts only on the refusal of two pools, and takes out only drives that were written off. But `has_lost_roster` is never cleared, so that refusal is excused for the rest of the run, and the judge of a power loss leaves those drives out too. The judges of data are unchanged. |
| The simulator's start of a node | Flat seed 7399 came to flip bits in both labels of a node's only drive, beside an unreadable sector. The node then has no drive that works, which counted as a failure. | The operator replaces that drive, as it does where no sector is unreadable. The simulated drive must know of damage to both labels. | **Was looser** than this row said, and is narrowed: any unreadable page would do. A second tester found the narrower form sound, by the diff. |
| The simulator's progress at the end | It excused the wait after a reboot beside any node that waited for a write-off, which was [H27](bugs/H27-a-power-cut-that-kills-a-drive.md). | Only beside one that is down and can't list its replicas, or that has a volume whose other voter with the longest log is not whole. | Stricter, by the diff: each case that it excuses was excused before. It takes the node's own word that it can't list its replicas, so only the stories would catch a node that wrongly says so. |
| The simulator's progress at the end, once more | It excused any volume whose other voter with the longest log was not whole. | Only one that the third can't make whole. Its leader calls the real rule for that. | Stricter, by the diff: each case that it excuses was excused before. It asks the real `can_be_made_whole_by`, so it would excuse a wait that came from that being too strict. The story and the tests in `plan` cover that. |
| The simulator's leader | It looked for whole copies only where a volume is placed, and took voters in doubt for a target. | It looks at both ends of a move, as the real one does, and has its new rule. | As strict, by the diff: it calls the real rule, and no judge has changed. A drive that is away is always unplugged there, and never an empty one in its place, and there is no rebuild's list. So it can't show L44. |
| `one_word_ends_the_wait_after_a_power_cut_that_has_killed_a_drive` | Its drive was empty, which now needs no word. | The drive can't be opened. It also demands that the read waits until the word. | Stricter: it also demands the wait. Its former fault is now that of `a_power_cut_that_kills_a_drive_needs_no_operator`, which demands more. |
| The simulator's network | Seed 72003029 failed at 61fdbc9 with "still hold the deleted v3". One message was lost five times, and so was due 6 s later. Its connection was given up, but the next one queued behind it, so no `Remove` arrived. TCP does not do that. | A new connection drops what an old one would deliver over 1.2 s later. No limit has changed. | Sound, by the diff. It drops only the end of an ended connection's packets, as TCP may, and only those due over 1.2 s later. No limit has changed. Messages that arrive that late on an old connection are now a little rarer. |

## A forgotten migration

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| `unplugging_a_disk_aborts_a_forgotten_migration_and_never_completes_it` | Its VM was idle, so its calls were also those of one that has moved, from which the abort takes its disks ([W40](bugs/W40-a-stale-disk-hides-a-move.md)). | Its VM writes, and the demands are the same. A new test has the idle VM, on either host: it keeps its disks, and the unplugged one leaves once the stale connection is gone. | Sound. Its assertions are unchanged for a VM that writes. For an idle VM the old demand can't be met without W40, since a VM that has moved makes the same calls. The new twin demands that such a VM keeps its disks on either host, and that the unplugged one leaves in the end. |
| `a_volume_that_a_rebuild_has_renamed_stays_attached_through_the_next` | It got two volumes of one name by a deletion that a rebuild undid. Since the fix of [W17](bugs/W17-rebuild-answers.md), that deletion lasts. | An incomplete rebuild gives the name out again. What it demands is the same. | As strict, by reading. Only the set-up differs. It still ends with two volumes of one name, attaches the renamed one, which fails unless the renaming has happened, and makes the same demands after the next rebuild. It was not run without W6's fix. |

## A change of target just before a kill

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| The benchmark's count of a kill's changes, in `a_full_link_that_every_majority_needs…` | It failed once on a busy machine, with two changes of one volume counted to the kill. A change is dated by the new target's first answer. A busy machine can delay the verdict on the full link until about the time of the kill, as it did before T2's fix. A target that had just moved to the victim was then counted to the kill. | A change *to* a kill's victim is not counted to that kill, since it must have come first. It still counts in the totals. The test, its limits and its workload are unchanged. | Sound, by the diff. It leaves out only changes to the killed node, within that kill's span, and a dead node is not elected. Every change that the kill causes still counts, and the test's totals and limits are the same. As the span is rounded up to a whole second, a change to a victim that has just restarted would be left out of that kill's count too. The failure's explanation was not reproduced. |

## L40's fixture

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| `use_volumes_that_came_back` | It attached at once after a rebuild, and got 404 if the host had not yet rejoined. | It waits for that host. | As strict, by the diff: all demands are the same. What it avoids is real: that 404 is marked as not retryable. |

## T18's mark

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| `nodes_that_are_all_suddenly_far_apart…` | It was marked as one that may fail, while T18 was open. | It is word for word as it was before the mark. | As strict: the file and its workload are the same as before the mark. Its workload passed with five seeds. |

## Larger volumes, and sockets' names

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| The simulator's history, and its last reading of all that was written | They knew only the first three extents of a volume. | They cover a larger one too, and its clones. The random runs have none. | As strict as before for volumes of up to three extents, and stricter for larger ones. Two judges still know only three extents: a revert's operation (`world/snapshots.rs`) and the one for refusals (`world/refusals.rs`). So a story must not yet revert a larger volume, or make its blocks unreadable. |
| The simulator's faults that withhold an origin | They dropped only requests for whole extents. | They drop requests for a read's own blocks too ([T19](bugs/T19-a-boot-storm-of-clones.md)). | As strict as before. Without the change, a read would get round the fault. |
| `hostile::grants` | It read the generation from a socket's name, which has changed ([L46](bugs/L46-another-clusters-socket.md)). | It reads the new name. | As strict as before: it reads the same number, and asserts the same. |

## A lost roster, and a seed of the wide model

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| The simulator's excuse for two pools | It held for ever, once a node had lost its roster. | It ends at a start that leaves no drive out. | Stricter, by the diff: the flag is only ever cleared sooner. The judge of a power loss reads the same flag, and so is stricter too. |
| `a_deleted_snapshot_is_freed_on_a_node_that_holds_more_than_its_capacity` | It was one seed, which T15's fix led elsewhere. | [A test](bugs/H39-sinking-waits-for-room.md) stages that state, and demands the same. | As strict about the hang, by the diff, and no longer allowed to fail. It is weaker about data than the wide model was: it compares only the extents that could be read whole after the drive was lost, and does not demand that there are any. |

## Trims that need room, and a planted bug that seeds rarely met

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| H28's marked test of scattered trims | It gave the store trims that a shard now asks it about first. | It asks, and is still marked, since some are refused. Two new tests demand that the shard goes on committing. | Sound, by the diff: the shard does ask first, as a target and as a follower, and the marked test still demands that every trim is taken. It now makes 1.5 million trims, where it made 4 million, so the two new tests show nothing beyond that number. |
| `a_patch_that_reaches_a_frozen_layer_is_caught` | It searched 2,000 random runs, of which 2 in 1,200 catch that bug. So it took minutes, and any change could leave it with none. By reading, only a patch for a *damaged* block has versions from beyond a snapshot, and the runs' act for this race damages nothing. | A scenario stages that, and the same judge must catch it, in under a second. Its twin runs without the bug. It no longer shows that random runs find this bug. | As strict for the judge, by the diff: it must name the same promise with the bug, and pass without it. As the row says, nothing now shows that random runs would find such a bug. |
| `a_damaged_block_in_the_log_does_not_go_home_as_a_good_one_or_keep_its_segment` | It demanded that the segment go before any repair, which is [L50](bugs/L50-wrong-reads-of-the-log.md). | The segment must stay until the repair, and go after it. It also counts the blocks that went home. | Sound, by the diff. The old demand was L50 itself. It still demands the flaw, the repair and that the segment goes, and now counts the blocks. |
| `a_lost_map_page_is_refilled_from_a_laggard_when_the_third_disk_is_lost_too` | It lost its page by garbling every read, which no longer loses one. | The drive's label reads right meanwhile. Its demands are the same. | As strict, by the diff: only the fault has changed, and it still asserts that a page was lost. |

## Running nodes with dead drives, and a node with no label left

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| The simulator's last demand for progress | It took only a stopped node for [away](bugs/H27-a-power-cut-that-kills-a-drive.md#what-is-left). One that runs with a log on a dead drive can't answer a doubt either, and its write-off takes 10 s by itself (seeds 1400011776, 1400018304, 1300026304). | The 10 s count from the write-off, which must come within 11 s, with no operator. That holds only if a shard of that node has not flushed for 5 s, one of its volumes is in doubt elsewhere, and doubts explain every wait. `a_reboot_beside_a_log_on_a_dead_drive…` demands that I/O goes on promptly after it. | Looser, as its row says: up to 21 s where it gave 10 s. By the diff it is no wider than the row, but that a first failure of progress of any kind is dropped once such a write-off has happened. A wait of that length is H27's remainder, and should be among the known issues. No judge of data has changed. |
| The same | It let the operator trust disks if a stopped node had entries that no other had, and not if that node ran (seed 1400009063). | It does for both. The running one must be away as above, and want a write-off. | Looser, and no wider than its row, by the diff. It needs a dead drive, a stuck flush, a wish for a write-off and a log that is longer than every other. Progress is demanded again after the operator's word. |
| The simulator's start of a node | It let the operator erase a node's only drive once rot had destroyed both its labels, and called the same refusal wrong on two such drives (seed 1400008273). | Both labels must be destroyed on every drive. | Sound, by the diff: every drive must be known to be damaged, with both labels spoiled. For one drive it is as before. |

## T5's mark

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| `a_host_whose_link_is_small_and_far_keeps_p4_with_a_path_cut` | It was marked as T5. | The mark is off, and the rest is unchanged. | Stricter: only the mark is gone, and it passes. |

## The refusal of trims is undone

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| H28's marked test of scattered trims, and the two beside it | They tested the refusal, which caused [H55](bugs/H55-a-refused-trim-blocked-the-log.md). | The marked test is as it was before the refusal, and the other two are gone. | Accepted, by the diff. It still fails while any such trim is refused, and the two new tests demand commits through 1.5 million trims, well past the 900,000 that had stopped the shard. All three try only the store, and so miss H55. |
| `trims_that_full_nodes_have_no_room_to_record_are_refused_and_all_others_go_on` | It demanded that refusal. | `full_nodes_take_thousands_of_partial_trims_of_clones_that_they_cannot_fill` has the same nodes and clones, and demands that every trim succeeds. | Accepted, by the diff and a run. It is stricter on trims: all 24,000 must succeed within the stall limit, and each clone is read back. It no longer trims a whole MiB of a clone, and nothing in it now shows that the nodes are full, as the refusal did. |

## Tests that give a rebuild 5 s

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| The five fault tests with `can_stand_in` or `keeps_its_pace` in their names | They counted as light runs, and shared their cores. With a quarter of a core, the rebuild takes longer than the 5 s before the second node is killed. | Each reserves four threads. Their limits, timing and workloads are the same. | A tester accepted it, by the diff. |

## A key that was lost with the catalog

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| `a_key_that_was_lost_with_the_catalog_is_shut_out_when_it_shows_itself` | Nothing. It passed by a guess that H54's fix took out. | It is marked as W66. The new machine is off when the old one starts, so that it fails at once. | Weaker, as its row says: it passed, and is now expected to fail, which W66 records. Its demand is as strict: the controller must refuse the old key, and the host must not be up first. It fails for that reason. |
| `a_host_whose_link_is_small_and_far_keeps_p4_with_a_path_cut` | It was marked as T5. | The mark is off, and the rest is unchanged. | Stricter, by the diff: only the mark is gone. It was not run. |

## Calls that are no longer confirmed too soon

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| `a_deletion_is_confirmed_by_a_second_rack_or_once_the_lost_nodes_are_revoked` | It expected 200 for revocations that one rack alone had heard of, which is K20. | It expects 503, saying that they are in force. The deletion must still be confirmed after them. | As strict, by the diff. The old 200 was K20 itself. Each revocation must now get 503 and say that it is in force, and the deletion must still get 204 at the first try. |
| `a_deletion_after_an_incomplete_rebuild_from_a_backup_counts_against_a_use_before_it` | It was marked as W62, and expected the 204 that the fix refuses. | `a_deletion_is_not_confirmed_while_a_use_before_it_could_outweigh_it` has the same faults. The volume may be back only if no call got 204, and a repeat must then outlast a lost catalog. | As strict for what is promised, by the diff: it has the same faults, and the old code's 204 fails it. It allows the volume back after a 503, which the old test did not. It adds a repeat that must outlast a lost catalog. |
| `a_deletion_after_one_rebuild_erases_nothing_that_is_used_after_another_that_shares_no_node` | Its deletion got 204, and is one that W62's fix does not confirm. | The volume must be gone from the lists, and the nodes told, with either answer. The rest is unchanged. | As strict, by the diff. The new 503 comes only after the nodes have been told, so the later write faces the same tombstones, and its check is unchanged. |
| `a_node_that_cannot_commit_after_its_start_is_not_called_down` | It was marked as W65. | The mark is off. It also checks the advice, and that a frozen node is still called down. | Stricter, by the diff: the mark is gone, the old check is kept, and three are added. |

## Wrong reads, and drives that are all gone

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| The simulator's start of a node | It called a refusal to start wrong on a node of which two drives had died, and both labels of the third were spoiled (seed 1600001691). | The operator replaces the drives if each is dead or has lost both labels. All must still be known to be damaged. | A tester read it. It is as strict as before for any node that has a drive with a label left: the error must still be that there is no drive, and each must be known to be damaged. It now also excuses a node whose drives are all dead, which can't start either. |
| `a_lender_that_has_lost_one_block_for_good_waits_for_the_last_good_copy_of_the_next` | It demanded that a fill end by itself without a block that all three lenders read wrong, which is [L54](bugs/L54-a-fill-ended-on-wrong-reads.md). | In the same 20 s each replica of the clone must have every other block. The fill must end once that one is overwritten. | A tester read it. The old demand was L54 itself. The faults and the 20 s are the same, each replica must lack exactly the one block, the next must still be read without a refusal, and the fill must end. It is as strict. |
| `a_block_that_a_snapshot_has_lost_is_refused_in_its_clone_and_spoils_no_other` | The same demand. | The same change, with its own 5 s for each wait. | A reviewer read it. The old demand was L54 itself. The faults, requests and counts of refusals are the same, and the fill must still end. It was a little weaker: the first wait passed with other extents unfilled, which gave those 10 s. It now demands them too, in this test and the one above, and both pass. |

## A replica that was still behind

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `cores_go_up_and_down_across_restarts_and_no_replica_is_lost` | It killed a node as soon as its volumes were healthy, and demanded that nothing be repaired. On a busy machine 4 MiB were, once, presumably since that node was still behind. | It first waits until the replicas are level. | A reviewer read it. It is as strict about what it is for: nothing may be repaired, every byte is read back, and no limit has changed. A current replica may lag, so the old demand was wrong. The wait is bounded, and comes before the kill, so it hides nothing that a restart loses. A node that lags is no longer killed at that step. That lag caused the one failure is likely, and not shown. |
| The simulator's drill of lasting faults | It follows checks that read each store directly, and take its events. If those found rot, the shard never heard of it, and was then blamed for not repairing it (seed 1900004263). | Such a node is first restarted, as before the drill of a salvage, and must repair that in the usual 20 s. No other run changes. | As strict, by the diff. The restart comes after all the first checks have passed, and touches only a node whose flaw those kept from it. Repair is still demanded |

## The upgrade tests

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| The four in `upgrade.rs` | They rolled to a patched copy of the tree, so no two real releases ever met. | They roll from d2047c4's binary, with the same load, steps and limits. The patch's invented feature is gone, and the default hold shows instead that nothing new starts before finalising. | Model-reviewed: stricter. `STALL_MAX` and the load are unchanged. |

## True reports

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `the_page_shows_what_is_wrong_and_stays_small_however_many_volumes_are` | Nothing. It expected `<main class="">`, for a page that is neither hidden nor dimmed. Stale content is now hidden, and the class is gone. | It expects `<main>`, with no `hidden`. | Model-reviewed: as strict. |
| `an_image_leads_to_no_file_or_address_but_a_backups_own_chain` | Its good chain ended in a file that was labelled as building on another, and had no backing file. That is an incremental backup cut off from its base (W81). | Only a forged file with a backing file gets that label. No assertion has changed. | Model-reviewed: as strict. |

## Writes are held by default

| Test | What changed | Review |
| --- | --- | --- |
| Those that use `Api::begin`; the moves in `power_loss_elsewhere.rs`, `upgrade.rs` and `guest/hypervisor.sh`; `the_first_write_takes_the_disks_that_have_yet_to_arrive`; the second try in `a_rollback_shuts_the_destination_out_…`; `whatever_the_race_and_wherever_the_controller_dies_…` | They say `hold_writes: false`, which was the default. The last also has a twin with the hold. | Model-reviewed: as strict. Most tests of moves therefore run on the path that is no longer the default. |
| `a_vm_that_has_gone_on_at_its_source_is_not_overwritten_by_its_connected_copy` | It was expected to fail, and demanded that the stale write be refused at once. That write must now wait, be named in the status, be refused at the rollback, and leave its block unwritten. | Model-reviewed: stricter. |
| `a_daemon_that_hangs_keeps_no_question_beyond_its_deadline` | The answer that it demanded was L63. `a_daemon_that_hangs_holds_up_no_asker_and_gives_no_answer_until_it_goes_on` has the same hang and questions, and demands silence and then the true answer. | Model-reviewed: as strict. The old answer was the bug. |

## Whole rebuilds

`partial_rebuilds.rs` is now `rebuilds.rs`.

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `an_incomplete_rebuild_takes_no_disk_from_a_running_vm`<br>`a_vm_does_not_move_without_the_disk_that_an_incomplete_rebuild_missed`<br>`a_vm_that_an_incomplete_rebuild_knows_in_part_begins_no_migration_but_its_neighbour_does` | They rebuilt without a disk's nodes. | `a_vm_keeps_a_disk_whose_nodes_are_away_and_moves_with_it_afterwards`: that is refused, the write is held, and the VM later moves with both disks. | Model-reviewed: as strict, but for the intended break. |
| `a_volume_in_use_keeps_its_name_and_its_vm_when_an_incomplete_catalog_gave_the_name_out`<br>`a_volume_that_a_rebuild_has_renamed_stays_attached_through_the_next`<br>`a_rebuild_that_misses_a_volume_in_one_absent_rack_is_not_called_complete`<br>`a_rebuild_from_a_backup_keeps_the_snapshot_of_a_deleted_volume_that_has_moved_out_of_reach`<br>`the_deletion_of_a_volume_that_a_rebuild_has_left_out_is_not_confirmed` | They rebuilt without any of a volume's nodes. The last was marked as W79. | `a_rebuild_waits_for_every_node_and_confirms_no_deletion_meanwhile`. Namesakes: `of_two_with_one_name_the_earlier_is_renamed_and_kept`. | Model-reviewed: as strict, but for the intended break. |
| `nodes_whose_drives_hung_through_a_rebuild_make_the_catalog_old_when_they_answer_again`<br>`nothing_is_written_off_unasked_on_nodes_whose_drives_hung_through_a_rebuild` | They rebuilt while drives hung. | `nodes_whose_drives_hang_count_as_absent`, and `a_rebuild_waits_for_a_drive_that_may_hide_a_last_copy`. | Model-reviewed: as strict, but for the intended break. |
| `a_rebuild_is_complete_once_a_lost_volume_is_deleted_and_its_nodes_are_revoked`<br>`a_deletion_is_confirmed_by_a_second_rack_or_once_the_lost_nodes_are_revoked`<br>`a_deletion_that_an_earlier_use_could_outweigh_is_confirmed_once_the_lost_nodes_are_revoked` | They had a deletion confirmed without its log, before its nodes were revoked. | `a_volume_whose_nodes_are_revoked_can_be_detached_and_deleted`. | Model-reviewed: as strict, but for the intended break. |
| `a_new_snapshot_is_not_answered_with_a_deleted_one_that_a_forced_rebuild_brought_back`<br>`a_deletion_that_only_an_absent_node_has_heard_of_outlasts_a_rebuild`<br>`a_stale_tombstone_erases_no_snapshot_that_came_back_and_is_exported`<br>`a_volume_that_came_back_and_was_used_stays_deleted_the_second_time`<br>`a_backups_deletion_erases_no_volume_that_is_in_use_out_of_an_incomplete_rebuilds_sight`<br>`a_deletion_erases_no_volume_in_use_whose_nodes_answered_a_rebuild_from_empty_folders`<br>`no_stale_deletion_erases_a_snapshot_that_came_back_and_has_been_used_in_any_way`<br>`no_stale_deletion_erases_what_is_in_use_under_a_grant_from_before_it`<br>`a_repeated_deletion_is_not_confirmed_by_a_catalog_that_was_rebuilt_from_one_node`<br>`a_snapshot_that_came_back_and_was_cloned_loses_no_disk_in_a_rebuild_that_misses_the_cloned_one` | They needed a deletion that only the catalog or a tombstone had. | `no_kind_of_deletion_is_confirmed_or_done_until_the_volumes_log_has_it`: such a call leaves nothing that erases, through a loss and a restore, and a confirmed one outlasts an expulsion. | Model-reviewed: as strict, but for the intended break. |
| `a_volume_that_came_back_heals_on_the_node_that_had_deleted_it_and_is_not_erased_later`<br>`a_stale_tombstone_erases_nothing_though_its_node_has_heard_of_the_later_era`<br>`a_stale_tombstone_is_cleared_though_its_node_answered_the_rebuild_from_an_empty_folder`<br>`a_rebuild_erases_no_volume_in_use_on_a_tombstone_that_the_one_before_had_missed` | Likewise. Only version 18 can leave such tombstones. | `volumes_that_the_last_release_brought_back_heal_and_outlast_their_tombstones`, from its real binary, and `a_tombstone_of_version_18_counts_unless…`. | Model-reviewed: as strict, but for the intended break. |
| `a_deletion_after_one_rebuild_erases_nothing_that_is_used_after_another_that_shares_no_node`<br>`a_deletion_after_an_incomplete_rebuild_counts_when_its_nodes_return`<br>`a_deletion_is_not_confirmed_while_a_use_before_it_could_outweigh_it`<br>`a_deletion_counts_against_a_use_after_an_earlier_rebuild_that_shares_no_node` | They needed two rebuilds from different nodes. The last was marked as W62. | `a_backup_is_not_rebuilt_without_the_nodes_that_have_gone_on`. | Model-reviewed: as strict, but for the intended break. |
| `a_deletion_outlasts_the_removal_of_all_nodes_that_heard_of_it`<br>`a_deletion_outlasts_a_lost_catalog_and_then_the_removal_of_all_nodes_that_heard_of_it` | A removed node is now expelled, and no rebuild reads it. The second was marked as W62. | `deletions_outlast_a_lost_catalog_and_the_removal_of_all_nodes_that_heard_of_them`, whose stale node is still a member. | Model-reviewed: as strict, but for the intended break. |
| `a_rebuild_from_a_backup_erases_no_snapshot_on_the_word_of_replicas_from_before_a_salvage`<br>`a_rebuild_of_an_empty_catalog_serves_no_history_that_some_node_knows_to_be_over`<br>`a_rebuild_of_an_empty_catalog_serves_no_history_that_only_absent_nodes_know_to_be_over`<br>`a_rebuild_is_incomplete_if_only_a_host_shows_that_an_absent_node_has_a_later_history`<br>`a_node_that_brings_a_salvage_back_calls_for_another_rebuild`<br>`a_host_that_returns_with_a_later_attachment_keeps_it_and_calls_for_another_rebuild`<br>`a_snapshots_export_that_its_host_has_yet_to_close_makes_no_rebuild_incomplete`<br>`a_salvage_after_a_rebuild_outranks_one_that_the_rebuild_has_missed`<br>`a_rebuild_that_a_later_attachment_would_condemn_is_not_called_complete`<br>`a_host_that_returns_with_a_later_attachment_is_heeded_though_the_absent_node_is_removed` | They rebuilt without the nodes that knew of a salvage, or used exports as its witnesses. The third was marked as L37. | Such a rebuild is refused. `a_volume_that_a_salvage_has_replaced_gets_neither…`, `a_majority_from_before_a_salvage_of_version_18_confirms_nothing`, and `salvage::a_rebuilt_catalog_…`. | Model-reviewed: as strict, but for the intended break. |
| `deletions_that_their_own_nodes_missed_outlast_the_catalog` | It expected 204 with all of a volume's nodes down. | `deletions_wait_for_their_own_nodes_and_then_outlast_the_catalog`: 503 first, and the same lists at the end. | Model-reviewed: as strict, but for the intended break. |
| `a_deletion_is_not_confirmed_while_only_the_catalog_has_it` | The refusal has other words. | Only those have changed. | Model-reviewed: as strict. |
| `a_salvage_after_a_rebuild_lists_the_snapshots_of_its_copy_but_for_those_deleted_since` | It needed an incomplete rebuild that missed snapshots. | `disks_that_return_with_later_facts_than_the_rebuild_saw_call_for_another`. | Model-reviewed: as strict, but for the intended break. |
| `members_that_are_away_from_a_rebuild_fit_in_when_they_return`<br>`a_rebuilt_catalog_is_a_witness_against_an_old_disk_and_shuts_out_the_revoked` | n3 was away for the rebuild. | It is back for it. The first is now `hosts_that_are_away…`. The checks are the same. | Model-reviewed: as strict, but for the intended break. |
| `a_rebuild_without_a_majority_must_be_accepted_and_is_made_whole_when_the_nodes_return` | It accepted an incomplete one. | `…is_refused_and_is_whole_when_the_nodes_return`, without that step. | Model-reviewed: **was weaker.** It no longer waited for the restarted host, whose exports an old catalog must not close. It does again. |
| `a_move_that_is_under_way_at_the_loss_is_finished`<br>`a_controller_that_has_lost_its_catalog_does_not_say_that_nothing_waits` | A node was away for the rebuild. | It is expelled. In the first it then joins anew, where it was resumed. | Model-reviewed: as strict, but for the intended break. |
| `a_rebuild_that_all_have_answered_does_not_ask_for_absent_nodes` | It checked the words of H61's refusal. | H61's own test, without its mark. Two other tests only lose `--accept-incomplete`. | Model-reviewed: stricter. |
| `a_leftover_that_is_its_volumes_last_copy_is_not_written_off`<br>`a_node_is_not_removed_with_a_replica_that_has_come_to_it_since_the_catalogs_backup` | They undrained a removed node. | The leftover comes from a repair after the grace time. In the second, the node joins anew. | Model-reviewed: as strict, but for the intended break. |
| `a_last_copy_is_not_written_off_on_a_node_that_missed_a_rebuild_and_has_been_up_since`<br>`…and_has_no_drive_mounted`<br>`…that_was_removed_before_a_rebuild` | No node can miss a rebuild, and a removed one can't ask for a write-off. | `…that_has_shown_it_to_a_rebuild`, and `a_rebuild_waits_for_a_drive_that_may_hide_a_last_copy`. The third demands that the node stay unready. | Model-reviewed: as strict, but for the intended break. |
| Fifteen tests of `plan::rebuild` | They were of blind spots, votes on the roster, ranks by use, and salvages that no copy showed. | Eleven tests of attendance, standing and names. The roster has its own. | Model-reviewed: those of tombstones, names and lost volumes have successors. That a revoked node is not believed has no unit test where no node has a roster. |
| `no_other_disk_stands_in_for_a_migrations_missing_lead` | It demanded that the migration be forgotten, which is W102. No lead can be out of a whole rebuild's sight. | `a_migration_goes_on_without_a_lead_that_no_node_has` has the same logs, and demands that it be open. | Model-reviewed. The input is the same, and the new demand names both hosts. The old one was right only while a rebuild could miss a volume. |

## Held writes, at the host

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| Five of `Migrations` in `test_cinder.py` | A busy VM wrote at its destination with no word from libvirt, which is now held. | A stand-in for libvirt reports the migration once the source has paused. Their assertions are the same. | Model-reviewed: as strict. |
| `a_guest_that_might_have_gone_by_post_copy_writes_with_no_controller` | It was T29's known bug. | The source's agent can find its libvirt. Times and assertions are the same. | Model-reviewed: stricter. |
| The check's `retire-dead-node` | It undrained a removed node, which is now expelled. | The node still returns with its stale replicas, for 3 s. Then it joins anew, with an empty disk. | Model-reviewed: as strict, but for the intended break. This fault no longer has leftovers erased, which `a_leftover_that_is…` still sets up. |
| The benchmark and the independent check | Every move relied on writes not being held. | Most say `hold_writes: false`, and are judged as before. For held moves the check demands that no write passes the hold, and excuses the wait for `switch`, or for an idle VM's source. The benchmark excuses nothing new. | Model-reviewed: unheld moves are judged as before, and a hold is excused only until its call succeeds. |

## A salvage makes a new volume

These demanded what [the new design](salvage-makes-a-new-volume.md) rules out.

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `replicas_that_return_after_a_salvage_give_up…`, `two_that_return_together_answer_nobody…`, `two_that_return_with_later_writes…`, `two_that_outlive_a_salvage_serve_no_vm…`, `…do_not_fence_its_new_owner`, `a_host_that_only_the_controller_can_tell…` | They demanded that the old majority stop. | The two `a_majority_that_is_cut_off_with_its_vm…` demand that it keep its writes, and that the volumes never mix. `…as_they_elect_a_target` stays. `an_earlier_history_serves_nobody…` keeps the old demand for a salvage by 0.1.0. | Model-reviewed: as strict, but for the intended break. |
| `a_host_has_saved_the_news_of_a_salvage…`, the two `news_of_a_salvage…` | Hosts get no such news. | `no_history_that_version_18_has_ended_serves_an_agent`, for the count in an export. | Model-reviewed: as strict, but for the intended break. |
| The two `…asks_for_more_if…`, and the three on successors in `replaced_machines.rs` | They tested `may_run_on`. | Gone with it. The majority's test covers the danger that it warned of. | Model-reviewed: as strict, but for the intended break. |
| `copies_that_have_nothing_more_than_the_salvaged_one_go…`, `a_copy_is_redundant_only_if…` | No remnant goes by itself. | Gone. `a_remnant_outlasts_a_late_removal_and_its_disks_new_identity` also replaces `a_leftover_from_before_a_salvage…` and `a_copy_that_is_set_aside_outlasts…`. | Model-reviewed: as strict, but for the intended break. |
| The two `a_backup_from_just_after_a_salvage…` | They tested an old disk under a lone voter. | Gone: there is no lone voter, so the other tests of old disks apply. | Model-reviewed: as strict, but for the intended break. |
| `a_replica_that_returns_after_a_second_salvage…`, and two unit tests of the plan | They numbered histories. | `two_salvages_of_one_volume_do_not_mix`, and unit tests of the same choices. | Model-reviewed: as strict, but for the intended break. |
| `a_survivor_that_missed_the_volumes_growth…` | The node grew the copy. | The clone is created at the catalog's size, which `salvage.rs` checks on real processes. | Model-reviewed: as strict, but for the intended break. |
| The two `a_revert_ends_though_a_salvage…`, `a_gap_in_a_salvaged_revert_gets_eio_once_its_node_has_room` | A remnant's revert never ends, and needs no room. | H71's test has lost its mark. `a_remnant_of_a_revert_lends…` reads through the revert. | Model-reviewed: as strict, but for the intended break. |
| `a_snapshot_is_the_same_after_a_salvage_or_is_gone`, the two `a_clone_loses_nothing_by…that_is_undone` | They kept snapshots in the salvaged volume. | `a_remnant_that_took_a_snapshot_at_another_instant…`, `a_clone_fills_from_the_remnant_of_its_source`, `a_clone_loses_nothing_by_a_salvage_of_its_source_from…` | Model-reviewed: as strict, but for the intended break. |
| `a_clone_outlives_its_snapshot_though_a_rebuild_saw_only…`, `a_clone_that_is_made_while_its_source_goes_back…`, `going_back_to_a_copy_keeps_its_snapshots…` | They needed an incomplete rebuild, or a source that changes its history. | `a_remnants_snapshots_can_be_cloned_and_deleted…`, `a_remnant_of_a_clone_keeps_the_snapshot…` | Model-reviewed: as strict, but for the intended break. |
| `a_salvage_whose_controller_died_is_recorded_all_the_same` | There is no order to record. | `a_salvage_whose_controller_dies_makes_one_new_volume` kills it after the freezing and after the commit. | Model-reviewed: stricter. |
| The simulator's judge of refusals | It blamed a part-built remnant for refusing blocks that it lacks, as if it had members (seed 1752). | A remnant may refuse a read in an extent that is flawed in its own store. All other refusals are judged as before. | Model-reviewed: right, since a remnant has no member to ask. It goes by the extent, not the block. |
| The simulator's drill of a salvage | It judged one volume. | Half of its runs leave a living majority, and it judges both volumes. | Model-reviewed: **was weaker.** Once a remnant lacked a block, EIO was excused on every volume. It is again blamed on all but the new one. The drill now also trusts disks that wait, and still demands every write. The judges of copies and claims have lost their excuses. |
| Other tests that salvage, in `salvage.rs`, `salvaged_snapshots.rs`, `control_edges.rs`, `half_done.rs`, `stale_calls.rs`, `upkeep.rs`, `volumes.rs`, and the scenarios | They wrote to one node, expected the same id, or used a removed node's copy. | They start a second node first, expect a new id and one remnant, and use a leftover of a move. | Model-reviewed: as strict, but for the intended break. |

## The roster

A join now needs a majority of the nodes, a rebuild needs all of them, and a removed node is expelled ([the roster](roster.md)).

| Test | Why it changed | Now | Review |
| --- | --- | --- | --- |
| `a_shut_out_that_only_an_absent_node_has_heard_of_outlasts_a_rebuild` (W66) | Its join, with one node of three up, now gets 503 | `a_join_is_answered_only_once_most_nodes_have_it…` demands that 503. `a_shut_out_outlasts_a_rebuild_without_one_of_the_nodes_that_confirmed_it` has the rest | Model-reviewed: as strict, but for the intended break. |
| `a_shut_out_that_a_rebuild_has_missed_is_back…` | The same join, and a rebuild without a node that returns | `a_shut_out_that_only_one_node_has_heard_of_outlasts_a_rebuild`: two nodes go after the join, and before the shut-out | Model-reviewed: as strict, but for the intended break. |
| `nodes_that_are_cut_off_from_all_who_know_do_not_serve_a_replaced_host` (W66) | The same join | The successor writes, and two nodes get their old rosters back. The old host's write must fail, which only the volume's log can bring about | Model-reviewed: narrower than the old one, which never passed: the successor must have opened the volume. The guide says so. |
| `a_machine_that_has_its_name_back_stays_in…` (H58) | The same join and rebuild | The node that knows is expelled, and is then started. The machine must also write | Model-reviewed: as strict, but for the intended break. |
| `a_later_key_is_not_taken_for_one_that_was_lost_with_the_catalog` | It took any shut-out for that of the later key. The lost key is now rightly shut out | It looks for a refusal instead, and must still write | Model-reviewed: as strict. |
| `a_replaced_controller_stops_and_its_successor_serves` | It waited for a table that has gone | It waits for the shut-out in a node's roster | Model-reviewed: as strict. |
| `a_rebuild_that_no_node_answers_says_how_to_mend…` | It waited for a final answer, and the dry run now gets 503 | It reads that 503, for the same remedy | Model-reviewed: as strict. |
| `the_removal_of_a_third_racks_last_node_says_that_two_racks_are_left` | It undrained a removed node | The node joins anew | Model-reviewed: as strict, but for the intended break. |
| `a_revocation_is_not_confirmed_until_a_rebuild_would_find_it`, `a_nodes_revocation_that_only_an_absent_node_has_heard_of…` | They rebuilt without a node | They expel it | Model-reviewed: as strict, but for the intended break. |
| `revoking_a_name_does_not_shut_out_a_node_with_the_same_id_that_missed_a_rebuild` (K18) | No node can miss a rebuild | `…_that_is_away_after_a_rebuild`: the node goes afterwards | Model-reviewed: **was weaker,** since the roster gives the node's key. A rebuild by 0.1.0 still leaves a node with none, so the old test is back, from that binary. |
| `a_revocation_that_a_rebuild_has_missed_is_back…` | No rebuild can miss a node that returns | `a_rebuild_waits_for_the_one_node_that_knows_of_a_revocation` | Model-reviewed: as strict, but for the intended break. |

## A removed node as a directory

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `an_owner_whose_replicas_have_all_moved_to_nodes_that_it_never_heard_of_needs_no_controller` | It kept replicas off the one node that the host knew by removing that. A removed node is now expelled, and nobody talks to it. | It drains that node instead, and checks that the replicas ended on the newcomers alone. | Model-reviewed: as strict. |

## The account of room

| Test or judge | What was wrong | Now | Review |
| --- | --- | --- | --- |
| `a_clone_that_does_not_fit_is_read_all_the_same`, `a_clone_that_does_not_fit_is_read_after_each_of_its_nodes_has_been_away`, `full_nodes_take_thousands_of_partial_trims_of_clones_that_they_cannot_fill` | They needed a clone that does not fit to be accepted, which is H75. | The clones are made while the nodes are larger, and the nodes then restart at the old size. Fills no longer fill a node, so in the third a guest does. The requests and checks are the same. | Model-reviewed: as strict. |
| `a_full_volume_takes_trims_that_cover_only_part_of_a_block` | The write that it expects to be refused lay in a unit that had data, and now succeeds. | It writes as much to the next unit. | Model-reviewed: as strict. |
| `one_full_disk_stops_nothing_and_two_give_a_clear_error` | It expected a refusal from a load that may only overwrite. | It adds one write to a new place, within the same 4 s. | Model-reviewed: as strict. |
| The planner's model of a cluster | It demanded that every new placement be on a node that is up and active. A copy that gives way goes back to the lost or leaving one. | It allows just that: a starved copy's return to a member that still votes. Its new replicas also stop at the headroom. | Model-reviewed: the exception is as narrow as it says. |
| `a_write_ahead_of_a_refused_one_succeeds_and_a_trim_behind_it_is_tried_again`, `a_write_that_was_sent_behind_a_retried_trim_fails_and_leaves_nothing` | They demanded that a write behind a refused one fail too, which is H77. | `…_and_those_behind_it_are_tried_again` and `…_lands_on_top_of_it` have the same steps, and demand that it land, in order. The refused one must still leave nothing. | Model-reviewed: as strict. The order and every sector are still checked. |
| `a_replaced_drive_is_refilled_to_85_percent_and_no_clone_is_promised_its_room_meanwhile` | It demanded some reserved bytes. A lost unit whose page is left counts as used, so there may be none. | It demands only the sum. The clone must still get 507, and the refill must end. | Model-reviewed: as strict. Only its set-up is looser. |
| `what_a_full_nodes_copy_of_a_reverted_volume_lacks_gets_eio_after_a_salvage` | Its full node had to lack an overwrite, which it now fetches in place. | One more snapshot before the revert makes that write need room. The rest is unchanged. | Model-reviewed: as strict. It still waits until the node lacks the write. |
| The simulator's drill of tight room | It blamed copies for a node that became full because a dead drive was written off meanwhile (seeds 91, 711476). | The drill ends at a write-off. The checks of every run's end still follow. | Model-reviewed: sound, though such a run judges no node's room from then on. |
| `rack-lost-when-full.toml` (not listed before) | Nothing: [its entry](room.md) says that it passed. | Capacity and working sets are doubled, and the load is the same. | Model-reviewed: **easier,** since guests have twice the room to grow in. That entry records this size only at half its load. |

## H65's seeds

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `one_rebooted_node_says_that_it_waits…`, `an_operators_word_ends_the_wait_for_a_node_whose_drive_died…` | Each ran one random seed. New acts re-rolled 1800007851, which no longer meets H65, though that is still open. | Each is a scenario that stages its seed's faults. The node must go on or report its doubt within 10 s, and go on within 10 s of the operator's word. The same story without a reboot passes. | Model-reviewed: stricter. No new act can re-roll them. |

## Cinder's guests that left unannounced (H84)

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `…evacuated_from_a_dead_host`, `…first_disk_can_be_unplugged…`, `…all_of_its_calls_at_once` | The guest wrote after the migration began, and its source's connections were deleted though libvirt never said that it had left. With writes held by default, that is rightly refused. | The test's libvirt reports the migration's end first, as a real one does before Nova deletes them. | Model-reviewed: as strict. No assertion has changed, and `…went_on_and_then_ended…` still demands the refusal. |

## Demotion, and letting a copy go

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| The simulator's progress without one node | It knew of no wait for one of two voters. | It excuses that wait if a shard reports it and the stores bear it out. All must go on after an expulsion, or the node's return. | Model-reviewed: sound. It excuses only the price of demotion, and checks the report against the stores. |
| The simulator's progress at the end | It gave only `trust-disks`, excused any unfilled clone, and asked the leader's own rule. | It may also approve the write-off of a last copy. It excuses a clone only if its origin lacks blocks, and has its own rule. A dead drive's 10 s count for one of two voters too. | Model-reviewed: **was looser in one way, and is tightened:** a running node with a last copy was excused even if no shard of it was stuck. One must now have waited 5 s for a flush. Its rule is no longer the leader's own, which is stricter. |
| The simulator's random runs | No operator expelled a lost disk. | One does, at once, if a shard reports the wait and the stores show that it was one of two voters. | Model-reviewed: **looser,** by design: a lost disk among two voters now needs an operator. Every answer is still judged. |
| The simulator's judge of failure domains | Only a lost disk could leave two voters. | So may a demotion, if the member is kept and the two are in two domains. | Model-reviewed: **looser.** It never asks whether the voter was away, so only the scenarios on short absences and on one broken link would catch a needless demotion. A form that asks the delivered heartbeats passed 1,999 of 2,000 seeds, and waits for a fix of what it found in seed 1256. That is [H87](bugs/H87-a-stale-agreement.md), fixed since: a target keeps a repeated `MissesToo`, and after the member's return may demote it again without asking the other survivor. |
| `one_rebooted_node_says_that_it_waits…`, `an_operators_word_ends_the_wait_for_a_node_whose_drive_died…` | They wanted `trust-disks` to pass over a running node, which is L57. | The node must be named, the word must do nothing while it runs, and must work once it is stopped. | Model-reviewed: as strict. The word must now also do nothing while the node runs. |
| `a_frozen_replica_that_was_ahead_or_in_doubt…`, `status_says_what_ends_the_wait_for_a_replica_that_was_frozen…` | They demanded waits that are no longer needed. | Those cases must go on with no operator. The wait and its status are demanded of a frozen replica that is ahead, and has restarted. | Model-reviewed: stricter. |
| The tests of `plan::write_off`, and `unverified_copies` | They called functions that are gone. | The same cases through `may_release`. | Model-reviewed: as strict. No case is gone. |

## Rosters, panics and shared slabs

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `a_confirmed_change_outlasts_a_rebuild…` (W111) | It ran two seeds, which a change of the model can re-roll. | Three unit tests stage the causes. | Model-reviewed: stricter on those causes, but they skip the model's judge. So the two seeds are back beside them. |
| The simulator's judge of panics | It allowed none, so none could be planted. | A node may have as many as were planted. | Model-reviewed: as strict wherever none is planted. |
| `a_log_that_uses_their_slabs_again…` | It tore no commit. | It does, and has two more runs with failing writes. | Model-reviewed: stricter. Only the new runs are spared its bound of 20 MiB. |

## Clones that outran their fills

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `nodes_keep_the_guests_room_from_clones…` | It needed five clones to be admitted before the first fills took the room. Under load they did take it, and the 507 was right. | Cold, slow reads hold the fills until all five exist. Any may then finish first, so it waits for three to stall, and not for the last alone. | Model-reviewed: stricter on the fills, since three must stall where one had to. All five must still be admitted, and the guest's assertions are unchanged. The nodes now restart after the image is written, so an error in the running account of those writes would be forgotten. |

## Tests that took a shard's data to lie on its log's drive

[Data is now spread over all drives](every-drive.md), so a lost drive costs every shard a part.

| Test | What it assumed | What it does now | Review |
| --- | --- | --- | --- |
| `an_emptied_drive_with_a_log_costs_…` (processes), `an_emptied_drive_costs_the_shard_whose_log_…` (simulator) | The other shards fetch nothing | On processes, no more than the drive held. In the simulator, whose few pages may all be on it, no block twice, which is weaker | Model-reviewed: **looser,** as the design requires. The simulator's would pass if the shard fetched all that it holds, so only the test on processes bounds the cost. |
| `an_emptied_drive_costs_what_was_on_it_…` (store) | Some extents have no flaw | Over a third of the runs can be read after one drive's loss, and some after a second's | Model-reviewed: **looser,** as the design requires. Repair must still bring back every run. |
| `a_shard_knows_that_its_last_direct_write_…`, `pages_that_cannot_go_beside_their_extents_…` | Which drive a write goes to | Their set-ups see to that. The verdicts' assertions are unchanged | Model-reviewed: as strict. |

## The pace of demotions, and the order of tests

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `the_changes_for_a_whole_rack_are_spread…` | It gave one shard a whole rack's 12,000 demotions. The pace has since been halved. | It gives it 5,000, in the same 28 s. | Model-reviewed: **looser.** 12,000 would then take 48 s. [T46](bugs/T46-demotions-fall-behind.md) has since put back both the test and the pace. |
| `.config/nextest.toml` | Deterministic failures showed late. | Those tests go first, and the two thousand seeds run alone. | Model-reviewed: as strict. No timeout or retry has changed, and only the quick profile leaves tests out. |
| `a_cluster_comes_back_from_folders…` | It failed once, in 0.7 s. A sample's addresses are fixed, and of two runs at once on one machine, one fails in that way with `SubnetInUse`. | It waits for the addresses. Any other error fails it at once, and no assertion has changed. | Model-reviewed: as strict. Only the layout is tried again, before any process starts, and the wait is bounded. That this caused the one failure is inferred. |

## The judges of demotions and of old disks

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| The simulator's judge of failure domains | It excused any demotion, and so missed H87. | Both survivors must have missed the member, by their own clocks or the true one (seed 3011380), or it must have agreed to be built anew. Where a run demotes with no wait, 100 ms count, as they now do for a mute peer, and so does a survivor's own restart (seed 3032206). | Model-reviewed: stricter. One earlier absence still excuses any later demotion of that voter. |
| Its operator, after an expulsion (seed 3029904) | It gave `trust-disks` once, before a rebooted heir had learnt of its vote and begun to wait. | It gives that again if the shards name such a wait. | Model-reviewed: **looser in time only.** The second word adds one more wait, and only where the shards name it. No loss is excused. |
| Its wait for repair (seed 3003526) | It waited for an old disk to be found out, though the catalog that was its only witness had been lost. | If no peer knows of a later mark, that disk is then judged like any that nobody can tell. No loss is excused. | Model-reviewed: as strict, wherever a witness is left. |

## Clones that share a base

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `clones_that_race_through_three_controllers…`, `a_node_that_is_paused_while_sparse_clones…` | Each clone of one snapshot was to need its own room. | Each is a clone of a snapshot of its own. No assertion has changed, and the first also sees that a sibling needs no room. | Model-reviewed: as strict. |
| `a_remnant_of_a_clone_keeps_the_snapshot…` | The replica that is built beside the remnant now fills that too, so the pin rightly ends. | Its clone takes a full copy, as version 18's do. No assertion has changed. | Model-reviewed: as strict for full copies, but **narrower.** For a shared base, only a store's test shows that the remnant counts as unfilled. |

## Sinking that waits for a repair

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| The store's wide model, `everything.rs` | It waited for all layers to sink before it repaired anything. Since L53 a row waits for the repair of a rotten block. So 13 of 850 runs beyond CI's were stuck, some of them before any change. | Where it has harmed a drive, it repairs during that wait. The limit is the same. Five still fail (118, 122, 226, 364 and 390), all on nodes too full for the model to repair. | Model-reviewed: **looser** in runs with a harmed drive, where it no longer sees a row that waits needlessly for repair. Data is judged as before. |

## Credit

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `overdue_writes_get_larger_shares_of_a_busy_drive_and_not_of_a_link` | Its rule [has gone](turns.md). | `a_turn_comes_in_proportion_to_the_queue_whatever_the_rate_has_been` tests the rule in its place. The scenarios are unchanged. | Model-reviewed: as strict, for the new rule. |
| `a_drive_is_late_from_its_second_commit…` | It asked that a first commit of 300 ms shows nothing, which was T38. | That commit passes for late. One of 200 ms does not, and a new test shows how the presumption ends. | Model-reviewed: as strict. One expected value has changed, and cases were added. |

## Archives

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `an_archive_is_refused_by_name…` | Files that end in `.gz` or `.xz` are [now unpacked](foreign-images.md). | It tries `.tgz` and `.txz` in their place. | Model-reviewed: as strict. Other tests compare what is imported from the two. |

## Changes that were reviewed late

| Change | What it does | Review |
| --- | --- | --- |
| 888f33a9, the simulator's judges | Judges the bases after each act, and at the end. | Model-reviewed: stricter. No other judge has changed. |
| c91c24da, `check/silences.rs` | A shard that has restarted counts as missing each peer until that answers. | Model-reviewed: **looser for that one round trip,** and only in runs that demote with no wait. The answer itself already gave the same excuse. |
| eba9d4e1, the simulated leader | For a write-off it asks every member of a clone's source. | Model-reviewed: no judge has changed. It goes by the true members, where the real leader goes by the catalog's list of both ends of a move. |
| 29a20b64, `shard/heartbeat.rs` | Only a witness's last mark vouches for a disk. No test changed. | Model-reviewed: sound, and tested since d96a61da. A disk that runs version 18's build still answers the first. The review found [L73](bugs/L71-hearsay-hid-an-old-disk.md) beside it. |

## Expulsions

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `a_survivor_that_waits_for_a_drive_is_not_revoked_by_an_expulsion` | It needs a volume that the returning node has never had. A target that had yet to step down could give it that volume, and the controller then rightly approved the write-off unasked. | It restarts that target's node first, so no target is left. It also demands the refusals of [H91](bugs/H91-an-expulsion-revoked-a-running-node.md), and that the status names the write-off. | Model-reviewed: stricter. Every old demand and limit stays. The other two stories still expel beside a survivor that has not restarted. |
| The simulator's operator (H90, seed 3039165) | It expelled a voter whose node was off or had started with another disk, but not one whose node waited for a write-off. | It writes that drive off, as `baton node expel` does. It does so only after a stall, and if every volume in the write-off's way is truly said to wait for that node's vote. No loss is excused. | Model-reviewed: **looser in time only,** by one more wait, and only where every long wait is named and the promises except it. Data is judged as before. |
| The same (seed 4018829) | It did not act if another volume waited for that node after a reboot. The command works then too. | It acts if each long wait is one of those two. It gives no `trust-disks` for that. | Model-reviewed: **looser in time only,** as above. A volume that waits in doubt must still go on with no operator's word. |

## Room

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `a_volume_that_cannot_be_healed…` | It restarted a node under a grace time of 3 s ([T42](bugs/T42-moves-off-a-half-full-node.md)), and could pass without any balancing. | It sets that time after the restart, and asserts that nothing has moved by then. Its mark is gone. | Model-reviewed: stricter. The waits and their limits are the same. |
| The store's wide model | Its stand-in for a shard repaired nothing once space was scarce ([H89](bugs/H89-damage-waits-for-room.md)). | It takes the patches that need no room, as a shard does. Its demands are the same. | Model-reviewed: as strict of the store. Its stand-in also merges an extent with a gap, which a waiting shard skips, so only the simulator's new story tests H89's fix. |

## Restored labels

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| The simulated disk (seed 4017856) | A backup kept a flipped bit, but not the record of it. So the judge took a node with both labels destroyed for one that should start. | The backup keeps the record. The judge is unchanged. | Model-reviewed: as strict. The record excuses a start only if both labels are spoiled, and a write to the page still clears it. |

## Answers to an earlier run

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| The simulator's judge of demotions (seed 4023493) | It took a heartbeat that echoed a shard's earlier run for an answer. Two shards that had started 13 ms before had had none, and the run demoted with no delay. | In runs with no delay, such an echo is no answer. Other runs are judged as before. | Model-reviewed: **looser until a restarted shard has its first answer,** and only in runs with no delay. A shard counts no such echo either. |

## The live page's size

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `the_page_shows_what_is_wrong_and_stays_small…` | The page gained three sections of a fixed size, and so passed 1,000 tags. | It allows 1,250. Listing its 1,200 volumes would add 2,400. | Model-reviewed: a higher limit, but as strict for its purpose. One element for each volume still fails it. |

## A node that has just been killed

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `a_salvaged_volumes_only_copy_is_not_written_off…` | It takes a node that is up for one whose drive was written off. It once asked before the controller had seen the killed process go. | It first waits until the node is down. | Model-reviewed: as strict, with the same demands and limits. In the failed run no write-off was logged, the node opened no store without its drive, and the copy was there. Ten runs passed. |
| `every_workload_in_the_repository_is_valid` | It read the folder's new README as a workload. | It skips that file. | Model-reviewed: as strict. |

## The end of a connection, and last copies (L75, L82)

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `a_silent_source_that_has_written_is_not_taken_to_have_let_go` | Once the source is back, it expects 409, and calls `finish` | It had asserted L75 |
| `the_source_keeps_every_disk_until_its_last_connection_ends` | Its destination has `hold_writes: false` | Its assertions are the same. L75's test covers the held case |
| Four tests that revoke or expel two of three nodes, or one beside another that is down | They pass `accept_data_loss` | Their assertions are the same. `last_copies.rs` covers the refusals |

Model-reviewed: as strict, but that the second no longer had a held source write after some of its connections had ended. L75's test now does that.

## A vote that now comes back

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `a_target_that_has_lost_its_vote_and_its_majority_gives_way…` | Its set-up wanted a whole replica to have no vote, 5 s after a voter had died. That was [T44](bugs/T44-a-returned-replica-never-votes.md). | It makes the same cut before, during and after the vote's return, with the same limit. | Model-reviewed: as strict. |
| `one_of_two_voters_speaks_for_the_other…` | It wanted one of two voters to be written off unasked, which was [H130](bugs/H130-one-of-two-voters-written-off.md). | It wants that allowed if an operator asks, and refused otherwise. | Model-reviewed: as strict. |

## Drives, drains and trims

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `an_emptied_drive_with_a_log_costs…` | It assumed that the shard had two of six volumes ([T65](bugs/T65-a-test-counted-on-even-placement.md)). | It counts them. With two, the limit is as before. | Model-reviewed: as strict. |
| `a_block_in_the_log_that_stays_damaged_holds_up_no_drain`, `a_page_that_seems_rotten_holds_up_no_drain` | They demanded the loss that is [L84](bugs/L84-a-drain-gives-up-blocks-that-read-wrong.md). | The two `a_drain_ends_once…` have the same faults. The drain must end after a repair, with every block right. | Model-reviewed: as strict. |
| `layers_merge_down_past_a_rotten_block_in_an_extent_that_lacks_room_to_catch_up` | It marked H89 by seed 364, which W119's fix re-rolled. None of 900 seeds showed it then. | `damage_is_repaired_in_an_extent_that_lacks_room_to_catch_up` builds the case, and has the mark. | Model-reviewed: **was weaker,** since it demanded only the repair. It now also demands that a deleted snapshot's layer merges, within the same 10 s. |

## Standbys

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `a_vm_that_has_run_on_a_standby_that_was_left_detached_keeps_its_writes` | Its set-up needed [W145](bugs/W145-a-half-written-standby-can-be-attached.md). | The VM runs under 0.2.0, which is then upgraded. The checks are the same. | Model-reviewed: as strict. |
| `an_updates_attachment_that_comes_again…`, `deleting_a_standby_that_is_half_promoted…` | Their set-ups needed [H240](bugs/H240-a-follower-spoils-a-promotion.md). | The first attaches under 0.2.0. The second records its update first. The checks are the same. | Model-reviewed: as strict. |
| `a_schedule_is_confirmed_by_a_majority…` | It erases two nodes' deposits once the third has three files. At a load of 85, one of those was still from before a deletion, which so came back. | It also waits for that deletion to reach the third. The checks are the same. | Model-reviewed: as strict. |

## Two more tests of old disks

| Test | What was wrong | What it does now |
| --- | --- | --- |
| `reboots_beside_a_lost_drive_need_no_operator_while_its_replica_is_being_moved` | It delayed `fsync` to keep a move from ending, but commits are `RWF_DSYNC` writes. So the move ended in 200 to 400 ms, in 0.2.0 too, and at a load of 90 the test missed it in 51 of 120 runs. | It delays the drives' flushes by the same 3 s. Its demands are unchanged, and 32 of 32 runs passed. Model-reviewed: as strict. |
| `a_controller_that_has_lost_its_catalog_does_not_say_that_nothing_waits` | It expelled a node beside a rebooted one, which [L145](bugs/L145-a-rebuild-expels-the-last-whole-copy.md)'s fix refuses. | It passes `--accept-data-loss`, as it already did to `trust-disks`. |

## Repairs without room

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| The store's wide model | H197's fix led seed 118 to what was left of [H89](bugs/H89-damage-waits-for-room.md), which is now fixed in the shard. The model has a stand-in for that. | The stand-in calls `repairs_in_place`, as a shard does. Its seeds, demands and limits are the same. | Model-reviewed: as strict. |
| `damage_is_repaired_in_an_extent_that_lacks_room_to_catch_up` | Behind its mark, it demanded both that extent 0 lacks nothing and that it lacks a write. | Extent 0 must have no damage, and still lack the write. Any other extent must lack nothing, as before. | Model-reviewed: as strict. |

## Witnesses that go back

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `a_revocation_outlasts_an_old_disk_and_a_rebuild_that_expels_a_node` | Behind its mark, it demanded a revocation that no node had ([K23](bugs/K23-a-rebuild-undoes-a-revocation.md)). | `…an_old_disk_since…` demands a refusal, and the revocation once that node is back. | Model-reviewed: as strict. |
| `a_revocation_outlasts_a_rebuild_that_expels_a_node` | It expelled a node beside a rebooted one, which can't be told from K23. | The node only restarts. `a_rebuild_expels_a_node_beside_a_rebooted_one…` has the reboot, the refusal, the flag and the same checks. | Model-reviewed: as strict. |
| The simulator's `judge_deletions` | It excused any harmed member of the copy that was found, and no other node ([H96](bugs/H96-a-deletion-lost-with-two-disks.md)). | Every disk that was seen to have the deletion must be harmed or expelled. At least two must be lost, and one of them harmed. | Model-reviewed: partly looser; see below. |

## A full node's copy

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `what_a_full_nodes_copy_of_a_reverted_volume_lacks…` | Its set-up did not always fill n1, and waited for an entry that n1 need not get ([H172](bugs/H172-a-salvage-test-waited-in-vain.md)). | It lowers n1's capacity, and waits until n1 is past the write and lacks it. Its verdict is the same, its mark is gone, and 36 of 36 runs passed. | Model-reviewed: as strict. |
| `the_second_of_a_writes_two_copies_is_not_revoked_unasked` | On a busy machine its last refusal once did not come. Spare nodes could rebuild the first node's replica meanwhile, which is the likely cause. | The spare nodes are drained first. Its demands are the same. | Model-reviewed: as strict. |

## Filling three nodes alike

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `full_nodes_take_overwrites_without_end…` | A replica that fell behind during its fill had missed more than overwrites ([H236](bugs/H236-a-full-node-did-not-catch-up.md)). | The fill's last writes wait for all replicas. Its faults, limits and demands are the same. | Model-reviewed: as strict. |

## A backlog on one core

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `a_backlog_of_long_writes_is_served_in_time…` | It passed either way, and a hang would have passed for [T17](bugs/T17-a-backlog-of-long-writes.md). | Busy threads share the core for the first 10 s, so it must fail. Every write must then succeed. Its backlog and limit are the same. | Model-reviewed: stricter. The busy threads should go when T17 is worked on, since no fix could pass beside them. |

## The judges are strict again

[Its entry](strict-judges.md) has the new rules. The first two rows were reviewed by someone who had not written them.

| Test or judge | Change | Review |
| --- | --- | --- |
| `world/mod.rs` and `judge_deletions`, in H96's fix | The world keeps each deletion's holders. | Model-reviewed: `mod.rs` only gained the field, and is as strict. The judge **was looser:** a member that was merely down counted as a lost holder, and nothing demanded the spare's tombstone. Both are mended. |
| `world/demotions.rs`, in H196's fix | A wait for one of two voters is excused beside a learner only if that has its replica. | Model-reviewed: stricter than H131 had left it, which excused any learner. It is wider than 0.2.0's, but a learner has no vote, so the same proof holds, and progress is still demanded after the expulsion. The stores must now also show that no majority is left. |
| The simulator's judges of waits, failure domains, deletions and old disks | Each excuses less. No seed, limit or workload has changed. | Model-reviewed: stricter, but for one new and sound excuse: an expelled member counts as lost. |
| `rack-lost-when-full.toml` | It has its first capacity and working sets again. | Model-reviewed: stricter. It passed one run. |

## A reversed expectation

`a_disk_that_is_new_at_each_boot…` now expects a scratch disk that is renamed at each boot to keep its backups, since pruning them was [L200](bugs/L200-place-and-size-are-a-guess.md). Model-reviewed: exact as before, but H176 is back for such disks.

## A replica that is spared the log

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `a_clone_that_does_not_fit_is_read_after_each…` | Between its faults it waited for an entry that a node at 94% is not sent ([H320](bugs/H320-a-test-waited-for-a-spared-replica.md)). | That wait passes over one such node. Its faults and demands are the same. | Model-reviewed: looser in that wait, with cause. It excused any number of nodes, and now excuses one. |

## Restored controllers and returning machines

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `a_machine_takes_its_name_back_unasked…` | It stopped the empty machine first. That left one node of three, which can confirm no join. | The machine runs until the join is over, as in [H246](bugs/H246-undoing-a-join-is-refused.md). | Model-reviewed: the same demands, on an easier case. Nothing now undoes a join once the empty machine has stopped. |
| Those that use `copy_machine` | A controller now has a mark in its memory too, which would tell before any node did. | That mark is restored too, so the nodes and the logs must still find the catalog out. So is its seal. W5's test keeps its first steps, and a second test adds a reboot. | Model-reviewed: as strict, but W5's own test was narrower, which hid W350. |

## Excuses for rot

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| The store's wide model, on merges | After any harm it repaired while it waited, and so missed a row that waited needlessly. | It first demands, with no repair, the merge of every row but one with a bad page, or a bad block to copy. `MergeWaitsForAnyRepair` is caught. | Model-reviewed: stricter. |
| The simulator's judge of refusals | A remnant could refuse any block of an extent that had a flaw. | The read must have a damaged block, or its extent a gap. `RemnantRefusesWholeExtent` is caught. | Model-reviewed: stricter. |

## A write within a zeroing

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| `a_long_zeroing_holds_up_only_the_writes_that_overlap_it` | It required a write at the zeroing's end to be unanswered still, which was [H217](bugs/H217-writes-behind-a-zeroing-stall-the-disk.md). | It requires both to succeed, and as before, the write to land after the zeros. | Model-reviewed: as strict. |

## A replica that is built anew

| Test | What was wrong | What it does now | Review |
| --- | --- | --- | --- |
| The two that use `tell_of_a_renewed_replica_without_room` | Their set-up had a stale voter dropped, which is [H371](bugs/H371-a-dropped-replica-never-votes.md). It also relied on a restarted replica not yet knowing that it lacked room. | The replica first loses its vote by being away, and its requests for changes are lost. Its last restart is a reboot. The demands are the same. With H86's guard off for the new member, the judge of room still fails the first. | Model-reviewed: the same demands, with a narrower set-up. |
| `a_full_replica_takes_the_missed_writes_that_let_its_base_go` | It passed only through the request that was [L285](bugs/L285-a-full-replica-gives-up-a-whole-copy.md). | It is expected to fail, as [H402](bugs/H402-a-full-replica-never-hears-of-trims.md). A twin with a reboot makes the same demand, and passes. | Model-reviewed: **weaker.** Its story and limits are the same, but it is now allowed to fail, as H402. The twin's reboot is the easier case, since a rebooted replica is told what it missed. |

## A reboot beside a demoted member

Each of these had such a reboot go on with no controller, which is [L171](bugs/L171-an-expelled-voter-clears-the-survivor.md).

| Test | What it does now | Review |
| --- | --- | --- |
| `survivors_reboot_with_no_operator…`, `a_node_that_stays_away_holds_up_no_reboot…` | The controller runs during the reboots. The demotion still has none, and the limits are the same. | Model-reviewed: **weaker.** They no longer demand C9 of that reboot. T150's marked test does. |
| `a_survivor_that_returns_can_still_vouch_for_the_other` | The controller returns with the old disk, and has no mark by which to tell it. | Model-reviewed: **weaker.** The catalog now vouches too, so it no longer shows that the survivor's word is enough. |
| `a_vote_that_is_given_back_while_a_survivor_may_return_is_caught` | The same story. The planted bug is now caught by the judge of dropped voters, at the wrong step itself, and no longer as `OneTarget`. We did not find out why. | Model-reviewed: **weaker.** It catches the wrong step, but no longer shows the harm. |
| `an_expelled_voter_does_not_clear…` | The volume first gains a third voter, as in L170's test, and a read is added. With one good copy left, and no revocation in the simulator, the story's end stalled. | Model-reviewed: the same demand and a read, in a narrower story. The ending with one good copy is untested. |

## Marks that became tests, and a host's mock

| Test | What it does now | Review |
| --- | --- | --- |
| `a_devices_write_from_a_failed_attempt…` | It tells the agent that it has devices, and also demands EPERM on both disks, and that a good write lands. | Model-reviewed: stricter. |
| `a_leftover_replica_makes_no_volume_unavailable_in_version_18_either` | Reports alone can't tell, so the test now plays the target's answer. | Model-reviewed: stricter, though it would pass if the controller never asked. |
| `a_host_that_floods_a_controller…` | Its host declines the two questions that every host is asked, where it took them for wrong commands. Its limits are the same. | Model-reviewed: slightly looser, since those questions were not counted. They now are. |
| `no_deletion_is_confirmed_of_what_an_incomplete_rebuild…`, `an_earlier_history_serves_nobody…` | Each upgrades its controllers while two of three nodes are down. Since W353's fix that takes `catalog trust`, so each makes that call. What they demand is the same. | Model-reviewed: their assertions are as strict, but they accept a new step of such an upgrade. |
| `a_volume_outlasts_a_rotten_log_header_on_each…` | It demands its story six times, since one round once missed H257. | Model-reviewed: stricter. The story is unchanged, and a fix must pass it six times. Why one round missed is still a guess. |
| `a_guest_whose_destination_ends_in_post_copy…` | Its set-up's `virsh destroy` may say that the domain is not running. Once in CI it ended QEMU, and the migration's job cleaned up first. What it demands of the script is the same. | Model-reviewed: as strict about the script's code and message. It no longer notices a destination that dies by itself just before the `destroy`. |
| `_holds`, in the independent check's judge | It excuses fewer waits of a held destination. | Model-reviewed: stricter. It excuses only writes and reads behind a backlog, and only until the call is sent, or while a controller has a fault. A source's outage now counts for every held style, but the others write only after their call has answered, so that excuses nothing new. |
| `copy_machine` | Since W350's fix it forges the controller's seal. | Model-reviewed: as strict, and W5's test is stricter. The forged seal keeps the controller from noticing by itself, so the nodes and logs must still find the catalog out. Nothing asserts that the forgery passes, so a new layout would make these tests easier unnoticed. |
| `backups_are_listed_and_pruned_as_they_were_made…` | Since W381's fix it counts the markers only after a backup with a later date. | Model-reviewed: it still demands that they go, and now also that they stay until then. |
| `a_destination_that_is_held_cannot_stop_the_sources_disks_by_lying` | It wants a write applied on each disk within 100 ms, over and over for a second. | A reviewer found its last form weaker, since that watched for only 110 ms, and asked for this one. Model-reviewed: stricter than that, but **narrower** than the first, which bounded reads and answers too. |

## One device, one guest; and the end of a hold

| Test | What it does now | Review |
| --- | --- | --- |
| `a_devices_writes_fail_once_their_guest_has_ended…`, `a_hold_of_version_18_fails_an_ended_guests_write…`, `a_guest_has_ended_only_while_no_domain…` | Their mechanism is gone ([L235](bugs/L235-a-dead-guests-write-that-looks-new.md)). `hypervisor.sh` tells the first one's story on a real device. An end now counts even if another guest has started. | Model-reviewed: as strict for the new mechanism. The story now runs only where a guest kernel with `nbd.ko` is at hand. |
| `a_dead_guests_write_is_not_applied_though_it_came_after_the_sources_last` | It is `a_busy_sources_yield_frees_a_device_only_once…`, which demands that the hold stays. The other tests of devices' writes answer the agent's new question. | Model-reviewed: stricter. It was expected to fail, and now must pass. |
| `a_paused_agent_finishes_a_write_whose_client_disconnected_after_finish` | It was marked, and its story is now a limit ([W237](bugs/W237-a-write-dropped-after-finish.md)). Its successor pauses the agent once the call has answered. Its twin also demands the wait of 3 s. | Model-reviewed: **narrower**, as the limit is. The old story was expected to fail, and the twin is stricter. |

## Seeds that a new format has moved

| Test | What it does now | Review |
| --- | --- | --- |
| `a_bad_follower_does_not_slow_a_volume_whose_other_replicas_are_well` | Its case of small writes beside packet loss failed in a third of all seeds, at version 20 too. That case now has two tests with the same limits: one on the totals of 24 seeds, and one on each of 30, which is marked as T215. The other cases are as they were. | Model-reviewed: it was **weaker**, since one bad run could hide in the totals. The reviewer asked that each seed also do 95% of the writes, and wait under 60 ms. Seed 1 does 94.8%, which is T215 too, so the unmarked test asks 93%. A second reviewer ran it: the worst seeds do 94.1% and 94.8%, and the other 22 over 95%. So it is **looser** for one run, by two points and in its longest wait, and stricter in having 24 seeds. The first limits still bind the total, and the marked test. No floor that passes today is much tighter. |
| `a_drain_ends_after_harm_in_a_seed_beyond_the_sweep` | It runs all four seeds that H286's file names, and not only 40, which no longer shows the bug now that sums are longer. | Model-reviewed: as strict. It is expected to fail, and passes only when all four seeds do. |

## Needless ENOSPC

| Test | What it does now | Review |
| --- | --- | --- |
| `writes_that_overfill_both_followers…all_nodes_reboot`, `writes_that_overfill_one_follower…the_target_restarts` | Their stories are unchanged, and pass since W397's fix. The marks of H215 and H216 have moved to new tests, whose fault comes 10 ms after a follower fills. | Model-reviewed: stricter. Two stories that were expected to fail must now pass. |
| `a_full_node_sheds_just_enough…`, `a_full_node_whose_volumes_are_degraded…` | Their spare node is mostly full, since an empty one now takes more (W461). They demand the same moves. | Model-reviewed: the same demands, on another cluster. The empty spare is left to W461's test. |
| `one_full_disk_gives_a_clear_error…` (two), `a_disk_that_fills_while_another_node_stays_away…`, `writes_that_overfill…` with a dead follower, `trims_of_sectors_that_a_full_follower_lacks…`, `a_write_is_answered_though_a_full_node_writes_off…` | Each is told unchanged at version 20. At 21 it allows 30 s more for a [parked write](parked-writes.md). The `parking` stories demand that other requests pass meanwhile. | Model-reviewed: as strict at version 20. At 21 it is **looser** by 30 s, as the promise now is. |
| `a_target_is_replaced_after…` a full follower's trims (T100) | Unchanged at version 20. At 21 its set-up ends at the first trim that is parked, since none is refused. | Model-reviewed: as strict at version 20. At 21 the follower has had fewer trims, so that telling is easier. |
| The simulator's judges of P4, `judge_waits` and `demand_progress_without` | Writes and trims of a volume whose every working majority has a full node get 30 s more. Reads get none. | Model-reviewed: **looser** for writes, as the promise now is. It also excused trims of whole blocks, which the promise does not. The reviewer asked that those be excused only behind an earlier change that overlaps them. |
| `a_revert_to_a_deleted_snapshot_ends…undoes_a_trim` | It reverts as a controller now does, by a [rewind](rewinds.md), and also with a replica that has missed a write. Its three siblings are told both ways. | Model-reviewed: stricter for a rewind. But the revert that copies, which was expected to fail, had lost its test. The reviewer asked for it back. |
| The simulator's judge of catch-ups | A list of changed extents may omit a write that a rewind has undone. Half of the swarm's reverts try a rewind first. | Model-reviewed: as strict without a rewind. With one it takes the replica's own word for what is undone, and the judge of reads still checks the data. |
| `a_full_cluster_refuses_a_snapshot…`, `a_standby_whose_update_has_filled…` | Each takes a later snapshot, so that the revert from which it demands 507 still copies. | Model-reviewed: as strict. Only the set-up grew. |
| The simulator's history | It also demands that one agent's overlapping writes land in the order in which they came. | Model-reviewed: stricter. |

## Revocations of made-up names, and the metrics' token

| Test | What it does now | Review |
| --- | --- | --- |
| Seven that revoke a name which was never a member's, in `catalog`, `half_done`, `keys`, `rebuilds`, `roster`, `up` and `hostile/grants` | They say `in_advance`, which that needs since K70's fix. They demand the same. | Model-reviewed: as strict. |
| `metrics_name_no_vm_to_a_caller_with_no_token` | It asked on loopback, which stays open. `off_loopback_metrics_need_a_token…` asks every port and route from another machine. | Model-reviewed: stricter off loopback, where it was expected to fail. Loopback is no longer claimed. |

## Versions 18 and 19 are no longer served

| Test | What it does now | Review |
| --- | --- | --- |
| `every_member_rolls_forward_and_back_under_load…` from 0.1.0 | Deleted: no such roll exists. The roll from the last release is the same test, and `upgrade::waiting` has the new way. | Model-reviewed: as strict for the roll that is left. |
| `upgrade::finalising_…`, `a_node_that_has_missed_its_labels…`, `upgrade::fetches` | They start from 0.3.0, and not 0.1.0. One no longer copies a node's ballast to its 1 MiB disk. | Model-reviewed: as strict. |
| `Site::assert_refuses` | It compares a drive's first file by its bytes, and not its time, which 0.3.0 changes by opening it. | Model-reviewed: as strict. A change of that file's bytes still shows. |
| `upgrade::estate` | From 0.1.0 and from 0.2.0. All are killed while a clone fills, and start on this build. The roll under load then goes to 0.3.0 and back. | Model-reviewed: as strict, from one more release. The rollback to 0.1.0 has gone with that promise. |
| `upgrade::{deletions, histories, holds, members}` | The old release does all that a mixed cluster did, and the upgrade is one stop. Two on rebuilds through a rolled-back controller are replaced by `an_emptied_node_host_or_catalog…`. | Model-reviewed: the same demands on the data. **Narrower**: no test now deletes, or replaces a host's key, while controllers of 0.3.0 and of this build are mixed. |
| `upgrade::standbys`, on rebuilds before finalising | 0.2.0 makes the old catalog, and the nodes' deposits are removed before it is restored. L140's test demands that no call is answered meanwhile. | Model-reviewed: as strict, but for L140's test, which was **weaker**. It asked once, just after each start, where the old one held for 3 s. The reviewer asked for those 3 s. |
| `upgrade::room`, `members::…may_not_stop…`, `before_finalising_a_job_follows…`, `a_standbys_record_names_its_cluster_only_once_finalised`, and the rig's and simulator's tests at 18 or 19 | Deleted: they tested serving at those versions. | Model-reviewed: nothing that is still served has lost its test. `racks.rs` has both stories of `can-stop`. |
| `without_a_controller_a_node_runs…`, `a_taken_port_and_another_cluster…` | They label the folder first, since an empty node now waits. | Model-reviewed: as strict for a node that has run before. |

## The order of backups

These tested rules that [descent](order-of-backups.md) has replaced.

| Test | What it does now | Review |
| --- | --- | --- |
| `a_standby_goes_on_from_a_backup_that_was_dated_in_the_future` | It forged the date in the standby's record, which now disagrees with the volumes' label, and is refused. `a_standby_with_no_hold_stays_as_of_a_deleted_backup_from_the_future…` makes a real such backup, deletes it and its hold, and demands the same. | Model-reviewed: as strict, with a real backup for the forged one. |
| `backups_are_listed_and_pruned_as_they_were_made…` | The same dates, with one volume and with seven. No marker is written now, so `a_marker_of_the_third_release…` checks when an old one goes. | Model-reviewed: as strict with one volume. With seven it demands that nothing is pruned. |
| The four tests of a name that is in doubt | Two tests, with the same sequences. The doubt begins with the other cluster's first backup, and a failover ends it only with descent. | Model-reviewed: stricter. The old sequences are all in doubt, and two of them sooner. |
| `a_pruned_backups_cluster_is_told_by_the_later_backups_alone` | Nothing is inferred from later backups any more. `a_standby_takes_only_what_is_known_to_be_from_its_cluster` demands a refusal in both of its cases. | Model-reviewed: stricter on wrong backups. It now refuses a case that the old one let through. |
| The three tests of late backups, for L290 and L291 | One test, which demands the whole order, the newest and what pruning keeps, in each of their cases. | Model-reviewed: as strict. |

## Damage that parity now mends

| Test | What it does now | Review |
| --- | --- | --- |
| `Folder::spoil` in the backup crate's `tests/damage.rs`; `a_manifest_that_cannot_be_read…`; `of_two_backups_of_one_snapshot…` | Each does the same damage, and takes that object's parity away too. They demand the same. | Model-reviewed: as strict, for objects without parity. |
| `any_object_without_parity_that_is_changed…` | It strips all parity first, and demands the same. `tests/mending.rs` has the cases with parity. | Model-reviewed: as strict. |
| `a_vms_backups_in_a_folder_hold_only_changes…` | A backup of one changed block may send 12 KiB, where it was 8, since its parity counts. `S3::objects` leaves parity out. | Model-reviewed: looser by the parity's one block, and still far below a resent MiB. |

## A stopped VM's last backup

Since [L414](bugs/L414-a-stopped-vms-last-writes.md)'s fix a detached VM's job is listed until that backup is made.

| Test | What it does now | Review |
| --- | --- | --- |
| `a_vm_that_is_often_stopped_is_overdue_all_the_same` | It waits for the job to say `stopped`, where it waited for it to go. It demands the same. | Model-reviewed: as strict. |
| `let_the_job_rest`, for H190 and W210 | It gives the volume to an exempt VM, so that the job still rests with no worker. They demand the same. | Model-reviewed: as strict. |

## Bugs that became limits

[The arguments were attacked](attacks-on-limits.md) by the author of these changes, who wrote neither fix.

| Test | What it does now | Review |
| --- | --- | --- |
| `a_write_beside_one_full_node_waits_for_a_replica_with_room_that_is_away_for_long` (W319) | It was expected to fail. `a_write_beside_one_full_node_is_refused_once_another_has_been_away_for_30_s` has the same faults, and demands no refusal for 29.5 s, and one within 5 s more. | Model-reviewed: it pins the limit from both sides. The old demand has been given up. |
| `a_late_beginning_does_nothing_without_a_revision_either` (W294) | It was expected to fail. `a_late_call_without_its_guard_acts_on_whatever_has_the_name` demands the refusal with `if_revision`, and that no disk moves without it. | Model-reviewed: the old demand has been given up, as the limit says. |

## Stories that loose blocks changed

Each relied on scattered blocks under a snapshot [taking a unit each](loose-blocks.md).

| Test | What it does now | Review |
| --- | --- | --- |
| `a_store_that_snapshots_have_filled_has_room_again…` | It runs unchanged at version 20. `so_has_one_that_their_loose_blocks_have_filled` tells it at 21, with eight blocks of each unit in place of one. | Model-reviewed: as strict. |
| `blocks_in_the_cold_log_stay_with_their_snapshots…` | It runs unchanged at version 20. `so_do_loose_blocks_in_the_cold_log` tells it at 21, over a quarter of the blocks, since a loose block goes to the cold log only when it is overwritten. | Model-reviewed: as strict. |
| `a_rebuild_counts_the_units_of_sparse_volumes…` | Each volume still takes 24 MiB, and the demands are the same. Half are sparse and have no snapshot, and half have 12 MiB of loose blocks over one. | Model-reviewed: the same demands. A volume that is both sparse and under a snapshot is no longer tried. |
| `trims_of_sectors_that_a_full_follower_lacks…` | With parking, its first part goes on until a trim has been refused, and not only until one has been parked. The limits are the same. | Model-reviewed: as strict. The new loop has no bound, so it hangs if no trim is ever refused. |
| `check_counts`, in the store's `snapshots` | It no longer compares a snapshot's space with the model's blocks, since that is now room ([W460](bugs/W460-nothing-shows-who-fills-a-node.md)). `check_deletion` deletes half of each run's last snapshots one by one, and compares what each frees with what it was said to hold. | Model-reviewed: **narrower**: it checked each snapshot after every run against a model, and now checks some against the store's own footprint, within two blocks. |
| `trim_sectors_of`, in the simulator's `full_followers` | Its first pass is as it was. If fewer than eight trims have been refused by then, it makes up to four more, in other blocks. | Model-reviewed: stricter. |

## A drain that raced a salvage's end

| Test | What it does now | Review |
| --- | --- | --- |
| `what_the_first_release_left…`, `what_the_second_release_left…` | Once, a drain was refused since the salvage still pinned its remnant. By the logs, no controller had led for the 4 s that a release takes. They now wait until `can-stop` agrees, so a pin that is stuck still fails them. | Model-reviewed twice: as strict on the data and the load. The wait comes after the estate is checked, and before the load begins. It is **looser** in time: whatever makes `can-stop` refuse, and not only the pin, may now last 60 s after the upgrade. No promise bounds that. |

## Changes that the review found unlisted

| Test | What it does now | Review |
| --- | --- | --- |
| `a_bookmark_outlasts_an_upgrade_restarts_and_a_rollback`, `a_restored_bookmark_is_void` | Their successors try more restores ([L401](bugs/L401-a-node-restored-in-place.md)). | Model-reviewed: stricter on restores. The demand on a rollback has gone, since that now counts as a reboot, as the changelog says. |
| `a_guest_paused_by_a_restart_of_its_agent…`, `a_guest_is_not_paused_by_a_restart…` | They say "crash", which is what they did. | Model-reviewed: as strict. |
| `an_abort_leaves_the_source_its_disks_in_version_19_too` (K22) | 0.2.0 begins the migration, and the cluster is upgraded before the claim. | Model-reviewed: as strict. It is still expected to fail. |
| `a_large_vms_backup_restores_though_a_pack_has_rotted_unnoticed` | It flips a bit and leaves the parity, and is no longer marked. | Model-reviewed: stricter. |
| `a_host_that_is_off_is_waited_for…` | It runs with three controllers on etcd. | Model-reviewed: as strict. |
| `a_large_snapshots_space_is_counted…`, the store's `costs` | The first expects a unit for each block, since space is now room. The second asserts that its writes are applied. | Model-reviewed: as strict, and stricter. |
| `a_node_joins_before_its_shards_report…` | It expects two connections, since an empty node first asks for the version. | Model-reviewed: as strict. |
| `a_dead_process_is_reported_as_refusing…`, `the_alerts_fire_when_they_should`, `samples` | An address of its own; a file for the token; an old sample is expected at version 20. | Model-reviewed: as strict. |
| `workloads/faults/busy-moves.toml` | It is new. No other workload has changed, nor has `check`, the benchmark's checker or `.config`. | Model-reviewed: nothing is looser. |
| `the_default_schedule_covers_new_vms…` | It takes the temporary folder's path out of `status` before it demands that the word "backup" is absent. | Model-reviewed: as strict. Every warning of backups has that word outside its paths. |

## A seed that shows an open bug

| Test | What it does now | Review |
| --- | --- | --- |
| `nodes_that_lose_half_of_their_cpu_at_their_peak…` | Its seed 2 is a test of its own, which is expected to fail for [T220](bugs/T220-a-long-shortage-of-cpu.md). The story, the limits and the other five seeds are the same. | Model-reviewed: **weaker,** since that seed could then fail at any wait. As the reviewer asked, it must now stay under 12 s, and move no target. |

## Backups and restores of older releases (W555, L465)

| Test | What it does now | Review |
| --- | --- | --- |
| `a_backup_of_the_second_release_is_in_doubt_beside_a_new_one…` | It demanded W555's wrong answer after 0.3.0, and its disks were blank. The first two tests of `order::second_release` replace it, with data. | Model-reviewed: as strict. |
| `a_late_backup_goes_before_all_later_snapshots…` | Its old backups share data, which ties them together. | Model-reviewed: as strict. |
| `a_restore_or_an_import_that_sets_no_mark_is_known_by_its_name…` (L465) | It runs at version 20, and demands a refusal at 21. Model-reviewed: stricter. |

## A node that can't start (L460)

| Test | What it does now | Review |
| --- | --- | --- |
| `a_node_that_cannot_start_gives_up_no_last_copy…` | It takes the blank drives out before it puts the real ones back. That branch had never run, and could not. Model-reviewed: as strict. It demands the same data. |

## Edges of trims that take no room

| Test | What it does now | Review |
| --- | --- | --- |
| `a_needed_disk_with_no_room_for_writes_takes_a_trim…`, `a_target_is_replaced_beside_an_exhausted_follower…` (two), `an_exhausted_replica_keeps_its_vote…` | They took a follower's last room with edges of trims, which [take none](sector-masks.md) at version 21. They now do that at version 20, and finalise before the story goes on. | Model-reviewed: the same demands. The store is now filled in version 20's layout, so none of them exhausts one that has loose blocks. |
| `a_target_is_replaced_after_a_short_write_though_trims…`, `a_target_is_replaced_after_more_writes…` | The same, in place of their run at version 21. Their run at version 20 is unchanged. | Model-reviewed: as above. |
| `trims_of_sectors_that_a_full_follower_lacks_…` (two), and the judge of refusals | At version 21 no trim may be refused or parked, so each must be answered in 10 s. `…succeed_without_snapshots` runs at 21 only, since it fails at 20 by a stated limit. | Model-reviewed: stricter, and the loop with no bound has gone. |
| `a_clones_trims_of_sectors_leave_full_nodes_their_last_room` | It runs at version 20 too, where edges still take room. | Model-reviewed: stricter. |

## Reverts and overwrites on full nodes

| Test | What it does now | Review |
| --- | --- | --- |
| The simulator's history | A revert covers all of its volume, and not only the first 3 MiB. A larger volume's reverted data was taken for a stale read. | Model-reviewed: stricter. Old data beyond 3 MiB could also outlast a revert unseen. |
| `a_gap_in_a_salvaged_revert_gets_eio_though_its_node_is_full` | Its set-up waits 2 s and not 3 before the nodes are lost. It needs a revert that is still under way, and since [H445](bugs/H445-a-sick-node-bars-a-second-revert.md)'s fix that ends after 3 s. What it asserts before the fault, and its limits after it, are the same. | Model-reviewed: as strict. It still asserts that the revert is under way, and that the gap is there. |
| `an_overwrite_on_full_nodes_waits_for_slow_flushes` | Its way to fill nodes has moved into `make_scarce`, unchanged. | Model-reviewed: as strict. |

## Drives that garble their labels

| Test | What it does now | Review |
| --- | --- | --- |
| Five tests of blocks that are "taken for damaged" in the store's `garbled.rs` (W601) | Their drive spares its label, since blocks are otherwise no longer marked, and the tests would not reach what they are for. Their assertions are unchanged. Two new tests have the old drive. Model-reviewed: as strict. |

## Patience for suspects (T200)

| Test | What it does now | Review |
| --- | --- | --- |
| `a_node_that_stays_starved_or_is_otherwise_sick…`, `pauses_with_no_calm_between_them…`, `starvation_that_keeps_a_queue_waiting…` | A rack of two nodes, and not one node, first makes the fleet patient. One node no longer would, and they would then pass with no patience to end. Model-reviewed: as strict in its limits. One more node's targets may move, which is itself faulted. As before, nothing asserts that the fleet has become patient. |

## Drives that are out (H381, H400, T165)

| Test | What it does now | Review |
| --- | --- | --- |
| `a_start_goes_on_without_a_drive_that_hangs` | It hung a wrapper under the pool, which has no threads or clock, and allowed 8 s. It now starts a real node beside a frozen file system, and checks its data. The node takes 15 s. Model-reviewed: stricter on what is run and checked, and **looser** in time: it has the tests' usual 60 s. The old test had never passed. |
| `a_read_is_answered_though_its_last_good_copy_was_expelled…` | It writes the block again at its end. The last checks demand whole replicas, and had never been reached. Model-reviewed: as strict. The read must be answered before that write, in the same 60 s. |
| The simulator's judge of demotions | It also allows one if each survivor has heard in the last 10 s that the member has flushed nothing for half of the time to a demotion, and for at least 3 s. Model-reviewed: **looser,** as the new rule needs, and only for a member that has said so itself. It would miss a target that acts after 15 s in place of 30, or up to 10 s after the drive has recovered. A scenario pins the first. |
| `wait_until_status_says_why` in `old_disks` | It also demands that no advice names a salvage. Model-reviewed: stricter. |

## Block devices, and kubelets

| Test | What it does now | Review |
| --- | --- | --- |
| `a_device_outlives_its_agent_and_ends_with_its_export` | It had not failed. It demands a device's new size at once, where it waited, and has a step for the sync at a detach. Its first lines have moved to `machine.sh`. Model-reviewed: stricter, by its row. The script was only skimmed. |
| Each test of `make test-kubernetes` | It makes its pods only once their claims are bound. The scheduler had once left one unscheduled, before the driver had heard of it. Model-reviewed: as strict on the driver's answers. A pod that comes before its claim is bound is no longer tried. |

## Merges that skip the log

| Test | What it does now | Review |
| --- | --- | --- |
| `a_replica_that_waits_for_room_still_repairs_its_damage`, `damage_is_repaired_in_an_extent_that_lacks_room_to_catch_up` | They took the end of a merge to mean that its rotten block had been repaired. A loose block is now [read after its row has merged](sliced-walks.md). So they wait for the merge, the finding and the repair, all within the same 10 s. Model-reviewed: stricter: the rot must now be found and repaired within those 10 s too. |
| `an_expulsion_writes_off_no_last_copy…` | Its rotten volume is no longer on the node whose drives it slows. That node passed for failing in 3 runs of 8, and the refusal then named the other volume. Model-reviewed: **looser,** in a way that the row leaves out. It demanded that the refusal name just the rotten volume. It now takes any refusal that offers `--accept-data-loss`. As the reviewer asked, it demands that again, and repeats the command until then. |

## A test's drive that left a read's buffer unfilled

| Test | What it does now | Review |
| --- | --- | --- |
| The store's `costs` | Its drive gives zeros for unwritten blocks, where it left the buffer as it was. [Buffers are now used again](large-requests.md). No limit or workload has changed. | Model-reviewed: as strict. |

## A judge that left a write no time

| Test | What it does now | Review |
| --- | --- | --- |
| The simulator's demand for progress | Moves must end, and each volume must then take a write, all within 10 s of the healing. It looked every 50 ms. In seed 1400011776 a move ended 30 ms before the deadline, so the write was sent at the deadline itself. In its last 50 ms it now looks after every turn. No limit has changed. | Model-reviewed: as strict. The move and the write must both still end within the same 10 s. That seed has only 30 ms to spare. Its move waits for the [write-off of a dead drive](bugs/H27-a-power-cut-that-kills-a-drive.md#what-is-left), which comes 9.8 s after the healing, and ends 0.16 s after that. |

## The tails of a starved fleet (T220, T260)

| Test | What it does now | Review |
| --- | --- | --- |
| `a_starved_and_lossy_fleet_that_loses_a_rack…` | Its seed 0 is a test of its own, which is expected to fail for T260, within 10.5 s and with no needless move. The others are seeds 1 to 3, with the same story and limits. Model-reviewed: **weaker.** Seed 0 passed before, and the test was not wrong. It may now miss the promise by 0.5 s, until T260 is fixed. The other seeds are as strict, and one is new. |
| `no_queue_stands_still_late…` | It runs seed 26, since seed 2 no longer shows T220. That one is back in T41's test. Model-reviewed: stricter. Seed 2 has the full limits again, and the marked test keeps its bounds. |

## The judges and the simulated world, from 0.3.0 to 2d836a9a

A second reviewer read the whole diff of `workloads`, `check`, `.config`, the benchmark's checker, and the simulator's `check` and `world`. No existing workload, and nothing in `check`, `.config` or that checker, has changed.
The rows above cover the changes to the judges of history, demotions, catch-ups, progress and refusals, and their verdicts stand. So three judges are **looser** than at 0.3.0, each by a rule that has changed: a parked write, a voter that can't flush, and a rewind.
Trims of whole blocks are again held to 10 s, as the first reviewer asked. These changes had no row:

| Test | What it does now | Review |
| --- | --- | --- |
| `World::set_expelled` | Every node knows of an expulsion at once. | Model-reviewed: no judge has changed. The world is **kinder** than a real cluster, whose nodes learn of it from the roster, each in its own time. |
| `World::relay_questions` | A node that waits for a write-off answers the doubts in another's report. | Model-reviewed: no judge has changed. The world is **kinder** here too: the question arrives even if the report is lost, or that node is cut off. Only the answer takes the network. |
| `World::finish` | It also recounts each node's space. | Model-reviewed: stricter. |
| `hand_over`, `finalise`, `distrust_flushes`, `rewind`; boxed heartbeats | New ways to act, and the same matches on a new type. | Model-reviewed: as strict. |

## The simulator's judge of failure domains, and the benchmark's lasting outages

`sim/check/copies.rs` knew whether a volume was spread over racks. It now knows the widest kind of domain that the volume is spread over: node, rack or zone. Where there are no zones, each rack counts as one, so every earlier seed is judged as before. The acts that took a rack now take a zone, if there are any.
The benchmark leaves one zone of three down for its read-back, as it does one rack.
Model-reviewed: as strict with no zones, where each old rule reduces to what it was, and stricter with them. In a zoned run a volume that is in three racks but two zones is tried with the loss of one node only.

## The moving guest's memory

| Test | What it does now | Review |
| --- | --- | --- |
| `a_guest_moves_a_hundred_times`, `a_guest_grows_and_moves_there_and_back…` | Its check of the page cache [was blind](vhost-user-blk.md#figures). The guest now checks a buffer of direct reads, and two moves in three copy all memory while it runs. The faults come when they did. | Model-reviewed: stricter on the log of reads, and the checks of the disks are the same. The buffer is filled again after each fault, so pages that a dying agent leaves unlogged are still seen only by the scripted guests. No move now ends within moments of its fault. |

## A set-up that counted on three quick steps

| Test | Change | Review |
| --- | --- | --- |
| `an_answer_from_before_a_forgotten_acknowledgement…` | Its seed 0 failed once reconnections changed the dice; seeds 1 to 39 passed. Node 1's acknowledgement had not reached the target within the story's 3 ms, so there was none to forget, and the write waited for the hung drive. The set-up now allows 10 ms. The later cut, the limit and the checks are at the same times as before. | Model-reviewed: as strict. The test was wrong: its story needs the acknowledgement to have arrived. The old disk returns 7 ms later, still long before the write reaches node 2, and the checks are the same. |

## A shared page's planted bug, which either of two judges may catch

`a_shared_page_that_goes_with_its_first_row_is_caught` demanded the recount's message. Once promotion wrote in another order, the freed page was overwritten and read before the next recount, and the model said "damage from nowhere".
The test now takes either. In return it demands that the same seed passes without the bug. No judge has changed.
Model-reviewed: as strict. The first failing seed must still fail by the planted bug alone, which the rerun now shows.
| Test | Change |
| --- | --- |
| `an_answer_from_before_a_forgotten_acknowledgement…` | Its seed 0 failed once reconnections changed the dice; seeds 1 to 39 passed. Node 1's acknowledgement had not reached the target within the story's 3 ms, so there was none to forget, and the write waited for the hung drive. The set-up now allows 10 ms. The later cut, the limit and the checks are at the same times as before. |
| `a_follower_that_loses_packets_does_not_slow_small_writes_on_average` | It is deleted, now that T215 is fixed and `…_in_no_run` has lost its mark. | Model-reviewed: stricter. Seeds 1 to 30 each have the limits that the deleted test put only on a total of 24. |

## Sizes in sectors

`a_malformed_request_gets_400` tried a size of 512 bytes, which is now valid. It tries 511, and 1 GiB and 256.
`an_image_of_any_format_and_size_is_imported_exactly…` expected zeros up to the next 4 KiB. It now expects the image's exact length, and so does `an_image_comes_back_as_it_went_in`. None is a fault test.
Model-reviewed: as strict for the new rule.

## Held writes

| Test | What it does now | Review |
| --- | --- | --- |
| `a_silent_source_that_has_written_is_not_taken_to_have_let_go` | Its destination has a client. With none, it asserted the 503 of H143, which another test now covers. | Model-reviewed: as strict beside a client. The case with none has the new rule, and its own test. |
| `a_busy_guests_destination_needs_no_call_though_its_source_has_no_libvirt` | It was expected to fail. As `a_busy_source_with_no_libvirt_never_yields` it asserts the wait, which is now a limit. | Model-reviewed: it pins the limit. The old demand, which was expected to fail, has been given up. |
| The marked tests of T45 and H145 | The first one's libvirt has the hook that the package installs. The second runs the hook's command. Their assertions are unchanged. | Model-reviewed: the same assertions, but **narrower**: they pass only with the hook, and nothing now runs these stories without it. |

## Other changes from 2d836a9a to 2810dc7b

| Test | What it does now | Review |
| --- | --- | --- |
| `.config/nextest.toml` | The hundred moves, which run only on request, may take 40 minutes. | Model-reviewed: **looser** in its time limit alone. Its checks have their own waits. |
| The benchmark's checker | It is also given the nodes' names. | Model-reviewed: as strict. No rule has changed. |
| The store's `fill_up_quickly`, `slow_allocation` and `preallocation` | They also run while segments are adopted, or with zeros. | Model-reviewed: stricter. The old cases are all there. |
| `check` | It has `--zones`, with three faults and a promise of its own. Without that its decks, seeds and limits are as they were. | Not reviewed: the reviewer wrote it. It only adds. |
| `a_file_system_returns_to_a_fenced_node…`, and a step of `kubelet.sh` | They are new. The test of a node that is out of service shares two helpers with the first, and demands the same. | Not reviewed, likewise. |

## Two seeds that failed at 3295cc4e

| Test | What had changed | Review |
| --- | --- | --- |
| `a_replica_that_is_behind_for_want_of_room_gains_it_by_trims_and_catches_up` | Its set-up writes once more if the disk is only `Low`, as in seed 7. | Model-reviewed: as strict. The disk must still be `Scarce`, and then recover within the same limits. |
| The two tests of a starved and lossy fleet that loses a rack | Seeds 0 and 3 have changed places, and the test of seed 3 is marked as T260. | Model-reviewed: **weaker.** Seed 3's write of 11.3 s breaks the promise, and is excused below 11.5 s. The old test was not wrong. |
| `no_target_moves_twice_while_the_racks_are_paused_by_turns` | It is marked as T262, and may fail with a second move. | **Weaker,** and not reviewed. The old test was not wrong. |

## A starved node's sockets (T260)

| Test | What has changed | Review |
| --- | --- | --- |
| The two tests of a starved and lossy fleet that loses a rack | They have their old seeds and limits again, and no mark. But a narrow uplink now [fills a starved node's socket](bugs/T260-a-rack-lost-in-a-starved-and-lossy-fleet.md#the-write-of-113-s) between its turns. A third test has a seed that still fails, and is marked. | Model-reviewed: **not as strict,** since the world is kinder, but a truer model. Acceptable only because T260 stays open, with its failing seed. |

## The independent check, for 0.4.0

| Test | What had changed | Review |
| --- | --- | --- |
| `python3 -m check` | It has vhost-user-blk guests, handovers, sizes in sectors and snapshots on full devices. `destroy-zone-in-move` waits for the move to begin, and `drain-zone` for the drain to succeed. | Model-reviewed: as strict, once only a 409 is taken for a removal that has ended. |
| Its rule that targets don't flap | It was older than [balancing by load](headroom.md) and [the early relief of a filling node](bugs/W461-small-nodes-fill-first.md), and blamed faults for seven such handovers in two runs. It now allows one more change for each volume and fault, if that is a handover and the controller has logged such a move of that volume. | Model-reviewed: **looser** by that one change, and justified. A second, or a flap by failover, still fails. |

## A hung set-up, and T262's mark

| Test | What it does now | Review |
| --- | --- | --- |
| `older_volumes_are_spread_under_load_once_the_cluster_is_finalised_and_then_outlast_a_zone` | Its first volume is made while one zone's nodes are drained. It used to wait, with no deadline, for one to be in two zones by chance (H800). | Model-reviewed: as strict. It has the same twelve volumes, assertions and deadlines. |
| `no_target_moves_twice_while_the_racks_are_paused_by_turns` | It has no mark, and is what it was before T262. | None is needed. |

## Two bounds of balancing's model

| Test | What had changed | Review |
| --- | --- | --- |
| `settle`, and the story of stolen cores, in `plan/src/headroom/tests.rs` | Before they landed, their author raised the late moves from 1% of 1,200 targets to 2%, and the needless ones from 20 to 60. | Model-reviewed: looser, and sound. Over 20 seeds the most were 18 and 48, so the first bounds would fail a correct planner. The new ones still lie below what [each missing rule](headroom.md#damping) gave: 2.9%, and 140. The planted bug moves 78,346. No target may go back, as before. |

## Overload beside balancing

| Test | What it does now | Review |
| --- | --- | --- |
| `overload_is_pushed_back_and_changes_no_target_but_for_balance` | It allowed no change of target. It now allows up to 16 handovers, if none goes back ([T890](bugs/T890-balancing-in-a-test-of-overload.md)). `overload_changes_no_target_with_no_controller` has the same load, and allows none. | Model-reviewed: as strict for every change that nodes start by themselves, though the test with no controller has no migrations. **Looser** for those that a controller orders, which the documented balancing justifies. A history can't tell balancing from another handover. |

## A removed disk's slot

| Test | What it does now | Review |
| --- | --- | --- |
| `a_disk_keeps_its_name_address_and_serial_through_moves_and_a_rebuild_of_the_catalog` | It expected a new volume in a removed one's slot, which is [L923](bugs/L923-a-new-disk-takes-a-removed-ones-pci-slot.md). Now the volume that left comes back. The expected options are the same, and the slots still differ from the order of joining. | Model-reviewed: **slightly weaker**, since the slots were then in the order of creation, and a rebuild that numbered them so would have passed. As the review asked, `kept` is now created first, and the catalog is also rebuilt across a gap in the slots. |

## The scrub beside a write-off's sweep

| Test | What has changed | Review |
| --- | --- | --- |
| `merge_behind_a_sweep`, in the store's `snapshots/turns.rs` | It runs with no scrub. Since [L910](bugs/L910-a-merge-hides-rot-from-a-reading.md) the scrub's findings outlast a merge, and so hid the planted bug from the assertion that is meant to catch it. Its assertions are the same. | Model-reviewed: as strict. It no longer has a scrub beside a sweep. |

## Zeroing across short holes

| Test | What it does now | Review |
| --- | --- | --- |
| `scattered_blocks_are_zeroed_by_one_write` | It asserted that short holes are written, which was [W1104](bugs/W1104-a-zeroing-fills-holes.md). `the_short_holes_between_scattered_blocks_stay_holes` asserts each request as exactly, and that no hole is filled. | Model-reviewed: as strict, and the old test pinned the bug. |

## T260's seed, and the guests of devices

| Test | What it does now | Review |
| --- | --- | --- |
| `the_unluckiest_write_keeps_the_promise…` | Seed 17 no longer shows [T260](bugs/T260-a-rack-lost-in-a-starved-and-lossy-fleet.md), so it has a test with no mark, which holds the 10 s. The mark has moved to seed 90, whose stall of 11.1 s may not grow. Seed 17's could not pass 10.5 s. Seed 90 then stopped showing it too, and has joined seed 17. The mark is now on seed 45, whose stall may not pass 10.7 s. | Model-reviewed: as strict. Each seed that has lost the mark now holds the 10 s. |
| The tests of block devices in guests | Each guest runs at the high priority that the CSI driver's had, after two passed their 240 s on a machine with a load of 80. No limit has changed. | Model-reviewed: as strict. The 240 s are no promise. |

## Connections that last

These took a crash of the agent as the way to close a guest's connection, which was [H302](bugs/H302-an-agents-restart-pauses-guests.md). Each now kills the holder too, and asserts what it did.

| Test | Review |
| --- | --- |
| `a_guest_paused_by_a_crash_of_its_agent_resumes_unharmed` | Model-reviewed: as strict. |
| `the_status_names_a_guest_that_a_crash_has_paused_and_one_command_resumes_it` | Model-reviewed: as strict. |
| `a_guest_runs_on_arrival_though_that_agent_has_restarted_and_its_source_hangs` | Model-reviewed: as strict. |
| The control of the case `resume_fails_after_an_outage` | Model-reviewed: as strict. |
| `hypervisor.sh`: its first crash, and one of the three under load. A new step before those asserts that a crash alone closes nothing | Model-reviewed: weaker, and [since tightened](#a-second-reading-of-the-changes-since-a19f3874). |

## A race with promotions

| Test | What it does now | Review |
| --- | --- | --- |
| `snapshots_hold_through_deletions…` | It rests before it asks what a snapshot holds ([H1220](bugs/H1220-a-test-races-with-promotions.md)). Its cases and bounds are the same. | Model-reviewed: weaker, and [since tightened](#a-second-reading-of-the-changes-since-a19f3874). |

## Read-only pods, and ended links

| Test | What it does now | Review |
| --- | --- | --- |
| `guest/kubelet.sh`, and W930's two cases | They published a block device read-only beside a writable one, which was [W930](bugs/W930-a-read-only-pod-reads-stale-data.md). The script now asserts a refusal in each order, and still that a read-only device reads and can't be written. The cases pass on a refusal that names the cause, and otherwise judge each read as before. | Model-reviewed: as strict. |
| `guest/hypervisor.sh`, `kubelet.sh` and `mapping.sh` | They asserted that an ended link's name is free, which was [W1121](bugs/W1121-a-reimage-writes-to-a-plain-file.md). At the same places they now assert that it leads nowhere. | Model-reviewed: as strict. |

## A flood of trims

| Test | What it does now | Review |
| --- | --- | --- |
| The two scenarios of `floods` | They require that the target takes 500 trims while the quiet VM makes 40 requests. Since [K66](bugs/K66-a-host-floods-a-shard.md)'s fix those end too soon for that, so the VM goes on until 500 are taken, for up to 200 requests. The flood and the limit are the same. | Model-reviewed: as strict. |
| The floods of `trio`, and `a_strangers_questions_never_keep_a_shard_from_reading_its_hosts` | They asked whether all hosts are left unread. They now ask it of the flooding host, or of any. | Model-reviewed: as strict. |

## Revocations beside a voter that is down

| Test | What it does now | Review |
| --- | --- | --- |
| `the_second_of_a_writes_two_copies_is_not_revoked_unasked` | Its set-up revoked one node with no flag while another was down, which was [H1191](bugs/H1191-a-revocation-counts-on-a-node-that-reboots.md). It now asserts that refusal, and gives the flag. The rest is unchanged. | Model-reviewed: as strict. |
| `of_two_revocations_at_once_only_one_is_carried_out…` | It expected one of two to be taken beside a node that was down, where both are now refused. It has three nodes that all run, so that either may go but not both, and expects the same answers. | Model-reviewed: as strict. |

## One full node of three, and the price of rows

| Test | What it does now | Review |
| --- | --- | --- |
| `a_full_rack_of_three_leaves_no_room` | It asserted the refusal that was [W940](bugs/W940-one-full-node-bars-every-creation.md). `one_full_rack_of_three_is_done_without_and_two_leave_no_room` asserts that the full shard comes last, that none is used while its rack has another, and the same refusal once a second is full or down. | Model-reviewed: as strict. |
| `a_replica_that_missed_a_reverts_reservation_goes_by_the_size_in_its_entry` | Its store now has ample memory, since its figures are of blocks, and a size now includes [the price of rows](row-price.md). No assertion has changed. | Model-reviewed: weaker, and [since tightened](#a-second-reading-of-the-changes-since-a19f3874). |
| `a_node_that_is_down_during_a_sparse_revert_reserves_only_what_that_needs` | It wrote 4 KiB in each MiB, which counted as 64 KiB. It now writes 64 KiB, so that its limits stand. | Model-reviewed: weaker, and [since tightened](#a-second-reading-of-the-changes-since-a19f3874). |

## The attacher's wrong variants

| Test | What it does now | Review |
| --- | --- | --- |
| `a_wrong_variant_of_each_rule_is_caught` | Since [W931](bugs/W931-a-vm-migrates-onto-a-salvaged-copy.md)'s fix, rule 7 bars a launcher whose connection has gone. So `ReplacesClosed` did no harm, and `TrustsCaches` first left a pod waiting. The three variants that disconnect wrongly now run without rule 7. Their stories, and the harms that the model must find, are the same. | Model-reviewed: as strict. The sound planner is judged as before. |

## A write behind another connection's (L1301)

The case `replay_undoes_another_connections_write` demanded that the second write be acknowledged while the first was under way, which is the cause of the bug. It now sends that write aside, and fails as before if it was acknowledged and is lost.
`a_record_is_not_whole_while_a_replay_would_undo_a_rivals_write` tested the earlier fix. The same assertions now hold for the record of the write that waits.

Model-reviewed: the case is [weaker](#weaker-since-227ffba3), and the unit test is as strict.

## Last backups, and disks that move between standbys

The first three asserted the bug itself. Model-reviewed: all are as strict for the new rules.

| Test | What it does now |
| --- | --- |
| `a_stopped_vms_last_writes_are_backed_up_unless_it_is_deleted` | The job must stay until the last volume is deleted, where it had to end with the first (L906). |
| `a_disk_that_moves_to_another_vm_passes_to_its_standby` | The first try must succeed and keep the former copy, where it had to fail (H1149). |
| `two_vms_that_swap_disks_stop_neither_standby` | The first round must succeed, where it had to fail (H1149). |
| Three unit tests of an emptied repository | It holds the label and its parity. The helper `paths` leaves out the empty anchor (W941, L900). |
| Two unit tests in `membership.rs` | Their manifests say with `is_saved` what the disk's presence said before (L1163). |

## A CSI detach from under a mount (L920)

`guest/kubelet.sh` demanded plain success of two such detaches, which is the bug. Each must now fail once with `DATA_LOSS`, and then succeed. Model-reviewed: stricter.

## A second reading of the changes since a19f3874

It found the entries from [Connections that last](#connections-that-last) on as strict, but for those below. These two had no entry:

| Test | What it does now | Review |
| --- | --- | --- |
| The unit tests in `net/src/poller.rs` | They count disks in place of descriptors, as [the rule for spinning](spinning.md) now does. | Model-reviewed: as strict for the new rule. |
| The simulator's reading of hosts, in `sim/src/world/mod.rs` | It asks whether a shard reads each host, in place of all hosts at once. | Model-reviewed: as strict. |

### Weaker, and now tightened

Each was seen to pass. None was tried against a planted bug. Model-reviewed: each tightening (b570b2e4, 0af2b50e, fa25ee10 and 578f0b74) is stricter than what it replaced.

| Test | What had changed | Now |
| --- | --- | --- |
| `guest/hypervisor.sh` | Three lost connections under load had become one, and `\|\| true` allowed none. | Three rounds kill only the agent, and three more kill the holder too. In each of those the kernel must report a lost connection. It took 162 and 168 s of its 240 s, at a load of 80. |
| `guest/growth.sh`, `detach.sh` and `mapping.sh` | Their text was the same, but the holder survived their crashes, so no connection was lost. | Each runs a second time, with the holder killed in those crashes and the same demand of the kernel. |
| `a_node_that_is_down_during_a_sparse_revert…` | It wrote 64 KiB, which left out the rows whose price has changed. | A second test writes 4 KiB. The node must count 9 MiB, and reserve at most 11 MiB. As before, that limit is the volume's whole size; 0.45 MiB was seen. |
| `a_replica_that_missed_a_reverts_reservation…` | With ample memory a row's price was zero. | It runs with scarce memory too, and asserts exact sizes before and after the revert. |
| The case `dead_writer_resent_late` | All three tries with a lost connection could pass on EIO, with no read. | A write that gets EIO is made again and must succeed, so a read judges every try. The one run met no EIO. |

### Still weaker

| Test | What it lets through |
| --- | --- |
| The simulator's network, in `full_links` and in odd seeds | [Urgent messages](urgent-messages.md) pass data behind only 25 ms and 64 KiB. Real sockets keep up to 50 ms and 256 KiB, and with those both stories of `full_links` miss their limits. |
| `snapshots_hold_through_deletions…` | It now also asks what a snapshot holds before it rests. That may exceed what is freed by 64 KiB for each block promoted meanwhile, where the old test allowed nothing. The product does [overstate it](bugs/H1220-a-test-races-with-promotions.md) for that moment. |

## One chooser of targets

| Test | What it does now | Review |
| --- | --- | --- |
| `a_target_is_offered_to_a_sick_heir_only_if_no_better_one_takes_it` | The controller's ranking that it tested is gone. `a_drain_settles_for_a_sicker_replica_only_if_a_better_one_does_not_take_over` asks the same of [the chooser](chooser.md), with the same pairs and the same 3 s. | Model-reviewed: as strict. |
| `a_new_target_stays_for_a_while_and_goes_back_to_neither_of_the_last_two` | It is `balancing_leaves_a_new_target_for_a_while_and_goes_back_to_neither_of_the_last_two`, with the same times. | Model-reviewed: [weaker](#weaker-since-227ffba3). |
| Two stories in `old_disks.rs` that order a target back to its first node | A target now refuses that as a step of balancing, so they would have tested less. They drain every other node instead. Their demands are unchanged. | Model-reviewed: as strict. |
| `overload_is_pushed_back_and_changes_no_target` | It is back as it was before it allowed 16 handovers, and allows none ([T890](bugs/T890-balancing-in-a-test-of-overload.md)). The copy of it with no controller has gone, since it asked nothing more. | Model-reviewed: stricter. But no overload runs without a controller any more. |
| The rule of `check/` that targets don't flap | Any handover was excused if the controller had logged some move of that volume. It must now match an earlier order to leave that very node, and for load to go to that very node. Still only one is excused. A change may now cost only three epochs, and faults that had no limit have one on handovers that nobody ordered. `nothing` and `hover-at-full` are new faults. | Model-reviewed: stricter. |

## A join with another address, a count of snapshots, and a rule for doubts

Model-reviewed: both are as strict.

| Test | What changed |
| --- | --- |
| `join_after_a_successor_at_the_same_address`, in `replaced_machines.rs` | Its last `join` named an address that was not in the machine's config, and that was [ignored](bugs/W943-a-repeated-join-ignores-its-options.md). It now names the config's. Its two tests assert what they did. |
| `a_salvage_brings_back_no_snapshot_or_export…` | It waits for two snapshots [before it takes a third](bugs/H1460-a-test-counts-snapshots-by-an-old-report.md), and then for three. |

## Judges that are strict again

| Check | What it does now | Review |
| --- | --- | --- |
| The simulator's demand for progress | Its last writes were sent a moment after the time by which it picked them, so none was waited for. They must now end within the same 10 s. | Model-reviewed: stricter. |
| `drain`, in the scenarios | Likewise, it waits for a request that a busy host has taken up late. | Model-reviewed: stricter. |
| The judge of demotions | A target must have missed the voter for the whole 30 s. The other survivor still needs half, which is the product's rule. `a_demotion_after_twenty_seconds_is_caught` plants the bug. | Model-reviewed: stricter. |
| Expulsions and relayed questions | Each node hears of an expulsion in its own time, and only while it reaches the controller. A report counts only once the controller has it, and its questions pass no cut. | Model-reviewed: stricter. |
| The simulator's network | Nothing passes anything behind a full link, as before [urgent messages](urgent-messages.md), but in `full_links` and in odd seeds. Those keep the usual 25 ms and 64 KiB. With a socket's worst, 50 ms and 256 KiB, the two stories of `full_links` miss their limits: 0.68 s against 0.5, and 5.15 s against 5. | Model-reviewed: stricter, but [still weaker](#still-weaker) in `full_links` and in odd seeds. |
| The network from before 51eddf64 | It is kept as `Sockets::Unbuffered`. T260's story passes on it with the four seeds that it had then. | Model-reviewed: stricter. It does not count needless changes of target, as the other stories of that fleet do. |
| `check/`, on a vhost-user-blk request that is never answered | Its wait counted only until a fence was possible. It now counts until the fence is certain, faults aside. | Model-reviewed: stricter. |
| `check/`, on waits for room | A write may wait for as long as room is lacking, where NBD gets ENOSPC. A read or trim behind it is reported as the open bug [T1560](bugs/T1560-reads-wait-behind-a-write-that-lacks-room.md), which does not fail the run. | Model-reviewed: as strict. It fails the same runs, and reports more. |
| Keys under mixed controllers | `keys_that_are_replaced_under_mixed_controllers…` has the story that 063b5032 dropped, from the last release, with a deletion through each controller. | Model-reviewed: stricter. |
| An exhausted follower with loose blocks | `a_follower_that_loose_blocks_have_exhausted…` has the case that 76c53661 and f1f0f88d left out. | Model-reviewed: stricter. |

## A longer outage before `host resume`

| Test | What it does now | Review |
| --- | --- | --- |
| `resume_fails_after_an_outage` | Its agent is down for 32 s, and not 17. The holder now bridges the first 15 s, so the old outage no longer showed [H972](bugs/H972-resume-fails-after-an-outage.md). It demands the same. | Model-reviewed: stricter, since its mark has gone. |
| `a_rebooted_replica_holds_up_its_volume_only_if_the_other_two_are_apart` | It tested the rule that caused [W1546](bugs/W1546-status-calls-held-volumes-served.md). Its successor demands the target's word, and the cases of W944 and W1546 check that word on real processes. | Model-reviewed: as strict for the new rule. |

## A second reading of the changes since 227ffba3

The verdicts come from reading, and nothing was run. These three had an entry:

| Test | What had changed | Now | Review |
| --- | --- | --- | --- |
| `the_authoritys_key_alone_plants_no_successor_in_a_member` | It called `Credentials::renew` with no sender, and a sound controller's successor looks just the same there. It was expected to fail. | `a_revoked_controller_at_a_controllers_address_plants_no_authority` sends the same successor to a real host and node, from a controller's address. | Model-reviewed: stricter, since it has no mark. |
| `a_drain_ends_after_harm_in_a_seed_beyond_the_sweep`, and the wide model's wait for drains | The model repaired nothing, though a drain must wait for repair (H286). | It first demands, with no repair, that all that is undamaged has moved. Then it repairs, and demands the drain's end. | Model-reviewed: [weaker](#weaker-since-227ffba3). |
| `an_abort_leaves_the_source_its_disks…`, in their set-up | They waited until the hostile claim was answered as committed. With no lock it is now refused unlogged. | They wait for either answer. What they demand afterwards is the same. | Model-reviewed: [weaker](#weaker-since-227ffba3). |

These had none:

| Test | What it does now | Review |
| --- | --- | --- |
| `guest/kubelet.sh`, and each second run with lost connections | Their agents have no privileges, and ask a helper. | Model-reviewed: as strict for the packaged agent. Of these scripts only `hypervisor.sh` still takes a privileged one through a lost connection. |
| `guest/mapping.sh` and `detach.sh` | The first allows partitions, and has two more steps. The second wants more words in its warning. | Model-reviewed: stricter. |
| `a_lost_etcd_is_founded_again…` | It is also refused once the founder has lost its data. | Model-reviewed: stricter. |
| `a_reinstalled_node_keeps_its_rack_and_cores…` | Its nodes have a limit of room, which must be kept too. | Model-reviewed: stricter. |
| `a_host_that_is_only_offered_a_volume_cannot_stop_it` | It has no mark, and its host also guesses a seal. | Model-reviewed: stricter. |
| `many_questions_about_the_status_of_a_scattered_disk…` | Its files are in memory, where there is room. | Model-reviewed: as strict. It judges the agent, and not the disk. |
| `a_vm_is_gone_only_without_a_volume…`, in `job.rs` | It asks which volumes are lost. The end of a job with none left is now tested only in `workers.rs`. | Model-reviewed: as strict for the new rule. |
| The unit tests of `schedules.rs` | They have a file of their own, and each survey also writes the volumes' labels. | Model-reviewed: as strict. |
| The first unit test in `host/src/machine.rs` | Its first start has no export. It had demanded that such an export be trusted, which is L1520. | Model-reviewed: as strict for the new rule. |
| The tests of `check/`'s rule on flapping | They give orders in place of moves, and have more ways to fail. | Model-reviewed: stricter. |
| `check/`'s decks of faults | They have `nothing` and `hover-at-full`, so a seed may deal another order. | Model-reviewed: as strict. |
| The simulator's controller and wiretap | A lone disk is locked too, as in the product. A proof is no request of its own. | Model-reviewed: as strict. |
| The simulator's judges of data | They count sectors from a window, which is the volume's start unless its size is odd. The rest of a last block must be zeros, and targets may not flap. | Model-reviewed: stricter. |
| The store's tests of space | Five also run on XFS, where they allow 64 KiB for its own map. In memory their limits are the same. | Model-reviewed: stricter. |
| The model of bases | It also runs at odd sizes, where it excuses a partial last extent (H1600). The old seeds have none. | Model-reviewed: stricter. |
| `targets_leave_a_node_whose_outgoing_link_is_narrow` | Its four volumes all have their targets on the narrow node, so that no peer's writes show the link. | Model-reviewed: stricter about leaving. It no longer checks that eight other targets stay. |

### Weaker since 227ffba3

| Test | What it lets through | What would tighten it |
| --- | --- | --- |
| The case `replay_undoes_another_connections_write` | An overwrite that fails or is never answered passes, even in the control. The old bug is still caught. | Demand the answer in the control, and send the write again after the crash. |
| `balancing_leaves_a_new_target_for_a_while…` | The old test saw every heir refused within the first 3 s. This one only asks `is_settled`, so it passes if the target ignores that. | Order a second handover within 3 s in a scenario. |
| The wide model's wait for drains | After harm it repairs before a drain must end. What must move without repair is the product's own word, in `may_drain_any_of`. So a sound block that the store wrongly takes for damaged may be excused. | Take the damaged blocks from the model's own record of harm. |
| `claim_the_second_disk`, in `hostile/grants.rs` | Every caller accepts a refusal as `Invalid`, though only a migration from version 19 lacks the lock. If the claim became invalid for another reason, they would test no claim in the log. | Demand `Committed` wherever there is a lock. |
| The case `relayed_writes_collapse` | Its load was changed twice after it missed or neared 10 s: to larger disks, and then to one connection. It still shows T1500. But the first load, of two connections, takes 9.7 to 10.8 s since L1301's fix, which breaks P4, and no test has it. | Keep that load as a case, marked as [T1620](bugs/T1620-overlapping-writes-multiply-the-wait.md). |
| `so_does_one_on_xfs`, in the store's `space.rs` | It failed now and then, and has the mark of a race, T1570. So it may pass or fail. The test in memory, which is the older one, has no mark. | Find the cause. |

### The new marks of known bugs

Model-reviewed: each mark's words come from the assertion about its bug, and none from its set-up. The scripts of the newly marked cases were not read. These show less than their names say:

| Bug | Its test |
| --- | --- |
| L908 | It has no mirror. It demands that a plain backup of a plain VM fail, so no fix could make it pass. |
| L918, L921 | Neither has a dead writer. Each demands the refusal of what a sound run gives too, so it shows the argument and not the loss. |
| H1151, L1147 | They have one body, with two unrelated etcds. Nothing rots, and no member is founded anew. A check of the clusters' ids would pass both and fix neither. |
| T1322 | It may pass, and has never shown the stall. The same case also runs with no mark. |
| H976 | It fails for its own reason. But its file is open only for reading, so it would still fail after a fix. |
| T1570 | Its words, "left: Ample", fit two assertions: that the store runs low, and that it becomes scarce. |
| W1565 | It has no marked test. The one that it names passes, and takes the fence for granted. |

## A replay's second connection, and a lone disk's claim

| Test | What it does now | Review |
| --- | --- | --- |
| The cases `replay_undoes_…` (two) | The second reader found that a failed or unanswered overwrite passed. It must now succeed, unless a crash has closed its connection. | Model-reviewed: stricter, since 2ce3e3d0 only adds a demand, and an error now fails. But after a crash any unanswered overwrite passes, with block 0 unjudged: nothing checks that its connection was closed. Only `control` demands an answer, and the suite does not run that. |
| `assert_destination_claims_alone`, in the controller's tests | Since [K996](bugs/K996-a-host-that-is-only-offered-a-volume-can-stop-it.md)'s fix a lone disk is locked too, so a claim that succeeds is answered with the key. It expects that answer, and also that the destination then owns the volume. | Model-reviewed: as strict as before, and the check of the owner is new (51b15edc). The key also answers a repeated claim, but this grant is still on offer just before, so its claim is the first. A held, locked or fenced claim gets no key. |
