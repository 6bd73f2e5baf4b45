# Breakages that passed every test

**Status:** current.

## Problem

Four lines were broken on purpose at 571e0bb, and every test still passed. None of the four was a bug in the code as it stood.

| Breakage | What it would lose | Why it was missed |
| --- | --- | --- |
| A catch-up snapshot omits the sender's own gaps | The receiver takes an extent for current, and serves old data. | The sender must become target before it has caught up, and send a snapshot before it hands over. The extent must also have no later write that lists it anyway. |
| A vote is sent before it is durable | A replica votes twice in one epoch, which makes two targets. | It takes a power loss within one flush of the vote, and a second candidate in the same epoch. |
| A replica is called whole before its patches are durable | The replica that it replaces is erased too soon. | A power loss reopens the gaps, and the others fill them again. Only a second fault would show it. |
| The real disk backend never flushes | Every acknowledged write, in a power loss. | The simulator has a disk of its own. Real processes were only killed, which loses nothing. Direct writes survive even a virtual machine's power cut. |

The first three have one cause. The simulator judged outcomes, and each of these needs a rare chain of faults to become one.

The benchmark's checker had a blind spot too. It counted a wiped node as away for the rest of the run, so any later stall
beside one more fault was excused.

## Options

For the first three:

- **Aim faults at the moment.** The swarm already lies in wait for ballots, patches and snapshots, and that was not enough.
- **Judge the claim as it is sent.** It needs no fault at all. To learn what is durable, open a copy of the disk as a power loss would leave it.

For the backend:

- **The block layer's flush counters** count other processes' flushes too.
- **`strace`** does not see into io_uring.
- **A loop device with a volatile cache** is too kind: one file's flush saves all the others.
- **A FUSE file system** sees each sync and each `RWF_DSYNC`, however it was submitted, and can keep exactly what POSIX promises.

## Decision

**The simulator judges claims** ([`world/claims.rs`](../crates/sim/src/world/claims.rs)), through the wire and the `Store` trait alone.

- A vote, a candidate's own included, must be on the disk.
- A replica that says that it is whole must have no gap on its disk.
- A snapshot must list the extent of every acknowledged write in its span. So must the one that a replica with gaps would send.

**Real nodes lose power** on [a FUSE file system](../crates/baton/tests/it/harness/volatile.rs) in the test's memory
([`power_loss.rs`](../crates/baton/tests/it/power_loss.rs)). All three lose it at once, straight after an acknowledgement, four times over.
One test uses io_uring. The other forbids it by seccomp, as a container does. Each checks which backend the nodes really have, and fails without `/dev/fuse`.

**The benchmark asks a wiped node's volumes,** one at a time, whether its replica is current. Its excuse ends when the last has said so.
`a_node_that_has_been_rebuilt_excuses_no_stall` drops requests in such a run. The old checker found no violation in it.

Each breakage is a planted bug with a test. Each real line was also broken by hand:

| Line | Planted bug | Caught by |
| --- | --- | --- |
| `changed_since` leaves out flawed extents | `snapshot-omits-gaps` | 174 seeds of 200 |
| A vote does not wait for its flush | `vote-before-durable` | 200 of 200 |
| A candidate's request does not wait for its flush | | 200 of 200 |
| Repair does not sync before it is whole | `whole-before-durable` | 178 of 200 |
| The ring leaves out `RWF_DSYNC` | `no-flush` | The io_uring test, and not the other |
| The threads leave out `fdatasync` | `no-flush` | The test without io_uring, and not the other |
| A data folder's label is not synced | | Both |

## What went wrong

The first check of unsent snapshots ran on every answer of a replica with gaps, and walked the volume's log each time. It now runs once for each snapshot.

A backend whose `Flush` operation does nothing still passes. The store asks for one only as it opens, just after the backend has synced every file anyway.

### An old disk that kept restarting

[The review](review.md) had left this one, and it was a real bug. A disk remembered its last 64 runs, and took any mark from before those on trust.
So an old disk that started 64 times with no witness in reach, as in a crash loop, passed for current and voted again.
No seed restarts a node that often. `an_old_disk_is_found_out_however_often_it_has_started_unheard` failed first.

Runs are now forgotten only once the catalog and a peer have vouched for the disk. Past 1,024 unheard starts they are dropped from the
middle of the list, where a forgotten mark counts against the disk. To count every forgotten mark so would quarantine a whole cluster
of sound disks after one bad release.

The review's other open points, outside the store, salvage and membership, can hold up I/O but lose nothing.
