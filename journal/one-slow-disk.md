# One disk that is short of bandwidth

**Status:** its rule for leaving a slow disk is replaced by [one judgement of health](health.md).

**The problem.** In [the independent check](independent-check.md), a hypervisor held one node's disk to 25 MiB/s. The node
kept its targets for 13 s, and a VM stalled for 9 s. Our scenarios slowed a disk by a delay on each operation, and saw nothing.

We reproduced it on four machines: three nodes of two shards, under the check's `--heavy` load, with 19 to 25 of the 28 targets on
the node that was capped. A throwaway log told of each shard's view twice a second, and of each long system call.

## Three causes

1. **The shard's thread slept in `io_uring_enter`,** for about 90 ms at a time and a third or more of all its time. Its stack
   showed direct reads waiting in `blk_mq_get_tag`: the device's 128 places were taken. A late shard doesn't trust its own timing of flushes,
   so the disk was never blamed. Nor could the shard do anything else meanwhile. Now, after a call of 20 ms,
   [the kernel's threads](../crates/store/src/disk/ring.rs) start all operations for 10 s.
2. **A capped disk is quick until its ration is spent.** Its flushes went from 1 ms to 150 and back, and a target left only after 1.5 s
   without a quick one. Now a quick beat [takes back a third](../crates/core/src/shard/slowness.rs) of what a slow one has shown.
3. **Only a new request made a target look for a better disk.** This one we found by reading, and it was the worst. If a disk hangs, a VM's requests
   soon all wait for it, and the VM sends no more. In the simulator they waited for as long as the disk hung, which breaks P4. Now a
   target that has work also looks once a second.

| Real machines, one run each | The targets left after | The longest wait |
| --- | --- | --- |
| 25 MiB/s, before | Not in 22 s | 9.9 s |
| With the second and third mended | 12 s | 5.1 s |
| With all three | **About 2 s** | **1.9 s** |
| 200 operations a second, before | Not in 20 s | 8.8 s |
| With all three | **About 3 s** | **1.7 s** |

For the rest of those two runs the capped node only followed, and the longest wait in any two seconds was 0.1 to 1.1 s. With no cap it was 0.2 to 0.8 s,
since this load comes in deep bursts. With all three disks at 50 MiB/s and the targets 15, 11 and 2, none changed in 25 s. With 27 on one node, 12
left it, once: that disk had all the reads too, and was far slower than the others.

[The scenarios](../crates/sim/tests/scenarios/slow_disks.rs) have a disk with a ration, and fail without the second or the third. The simulator has no
system calls, so **no test covers the first.**

## The cure broke the storm

In the next run of `storm.toml`, one node lost 1,132 of its targets while everything was being read back, with no fault. The load average was 450.
The kernel starts a thread for each delegated operation that sleeps, and a shorter run of the same reads showed **2,473 of them.** We take it that a shard
whose 10 s had run out then started 256 reads itself, each behind all those threads, and so fell silent. We did not catch it in the act.

A ring now has eight threads at most, and starts 16 operations in a call, looking at the time between calls. The shorter run then had 27 threads, and the storm changed no target.

## Wrong guesses, and options

- We had put it all down to the second cause. Mending that alone still took 12 s.
- We suspected the peers' flushes, and a backlog on the slow disk. The peers' took 0 to 5 ms, and the backlog was at most 5 MiB.
- The kernel's threads could start every operation, and the shard would never sleep. That adds a thread's waking to every commit, for the sake of a rare
  fault. We did not measure it.

## Left

- A disk is judged by its flushes. One that is slow only to read keeps its targets. So does one that is capped just below its load, and
  has a slow flush at under a quarter of the beats: in the simulator its reads then waited up to 70 ms.
- The controller's balancing doesn't look at flushes, and may give such a node a target, which then leaves again.
