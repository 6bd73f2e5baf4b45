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

## Later, and not yet checked by anyone else

`one_full_disk_gives_a_clear_error_once_another_node_stays_away` never passed, and was never committed.
It filled a disk, then paused another node for good, and demanded ENOSPC: first within 2 s, by mistake
for P4's 10 s, and then within those. It failed with and without the fix that it was written for. By
our reading it asked the impossible: writes that were in the log when the node fell silent may yet
commit, so they can't be refused, and the full disk can't take them. Two tests replace it. One keeps
its faults, and demands every answer within 2 s of the node's return. The other swaps their order, so
that nothing is stranded, and demands ENOSPC within 10 s. PROMISES.md now states the limit.

`a_lost_map_page_is_refilled_from_a_laggard_when_the_third_disk_is_lost_too` needs two trims that no
checkpoint has folded, and asserts that it has them before it injects its faults. It took for granted
that no checkpoint closely follows another. After a change to the pace of large writes one did, under
one of its eight seeds, and that assertion failed. Its set-up now repeats until a checkpoint is followed
by a quiet journal. Its faults, seeds, assertions and limits are the same.
