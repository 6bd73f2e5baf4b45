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
what [is no longer wanted](narrow-links.md). `a_third_replicas_small_link_does_not_set_the_pace` has its fault,
load and limits on waits, resends and targets. It demands 150 and 375% of the link where that demanded 90,
and a catch-up within 10 s where that demanded no snapshot. `links_that_are_all_too_small_set_the_pace_and_degrade_nothing`
keeps every old assertion, with all three links small. The unit test of late echoes now waits out the
leeway that they earn before it demands a loss.

**A flood of claims.** `a_flood_of_claims_is_pushed_back` demanded that a stranger's flood make the shard stop
reading its hosts, which was [a bug](review.md). The same flood must now take less memory than that, and leave it
reading. The old demand is kept for a flood from the volume's owner.
