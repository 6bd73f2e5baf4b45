# T5 and T8: a host that was short of bandwidth or CPU starved some of its disks

T8 is fixed for a starved agent. T5 is fixed in part, and stays a known bug.

## How it showed

When a host's VMs offered more than its link carried, some disks waited 10 to 40 s, where the queues explained 2 to 4. Much was sent twice.
An agent that ran for 400 ms in every 2 s kept requests waiting for 18 s.

The review of the host found both, and the outside check found T5 too.

## Cause

- TCP shares a link by connection, and a disk's credit follows the rate that it has had. So a slow disk stayed slow, with 4 requests in flight of its VM's 32.
- A path counted as stalled after 450 ms at most, which is less than a lossy link takes to mend a loss. The disk's requests then went again through a follower, and again through
  each next one, all over the same link.

## Fix

Both parts are in [`pace.rs`](../crates/core/src/agent/pace.rs). The link counts as slow while pings take 100 ms on a third of the paths in use, to two nodes or more.

- **Pacing.** While the link is slow or the agent's turns come 400 ms late, and some VM's queue is 2 s old, no disk starts requests more than twice as often as the slowest has them answered.
  Each may have 32 requests or 4 MiB in flight, whatever its credit. No disk is held to fewer than 32 requests in 5 s. Disks that are stuck or held by a limit set no pace.
- **Patience.** While the link is slow, a detour waits for twice the longest silence that has lately ended by itself: at least 2 s, and at most 7.

A fixed patience of 2 to 4 s was tried first, and left waits of 10.1 to 15.4 s at 25% of loss. The review's trial took no detour at all from a slow path, and so would have waited out a cut.

| The longest wait, s | Before | After |
| --- | --- | --- |
| Simulator: 4 MB/s | 10.7 | 7.0 |
| 6 MB/s, 200 ms and 25% of loss | 18.7, each byte sent 1.58 times | 8.6, and 1.00 |
| An agent that runs a fifth of the time | 14.0 | 4.9 |
| 6 MB/s, 200 ms, and one path cut | 16.5 | **12.8** |
| 12 MB/s, 200 ms, and one path cut | 13.8 | **15.2** |
| Real processes: 4 MB/s, 200 ms and 4% | 11.3, 13.1 | 9.3, 7.5 |
| A quarter of that link and load | 14.3 | 5.0 |
| 4 MB/s and 200 ms | 7.2, 8.4, 4.8 | 9.7, 4.3, 8.0 |
| 4 MB/s alone | 3.7 | 3.2 |
| 4 MB/s, 200 ms and 4%, with CUBIC | 40.3 | **40.8** |
| An agent that runs a fifth of the time | 18.0, in the review | 6.0 |

Each figure is one run. Those of real processes are of debug builds on a very busy machine, with BBR unless it says otherwise.

## What is left

- **CUBIC on a far and lossy link.** The wait is the whole fault. The review found the same with bare TCP connections.
- **A cut path besides.** The relay's connection carries two nodes' disks, with one connection's share of the link. At 6 MB/s the least pace that the others keep still fills the link,
  and the detour's own requests stand in the same queue. Next to try: spread a node's disks over all their followers, and bound what the whole host has in flight by the link's rate.
- **Links that drop a fifth of their packets from a short queue** were not measured again. The review had 26 to 30 s there, 14 to 15 with its trial, and 12 to 14 with bare TCP.
- **T8's other half: drives that carry a quarter of the load.** It has [its own file](bug-T8-drives-that-carry-a-quarter.md).

## Tests

These failed without the fix:

- `a_host_whose_link_is_too_small_starves_no_vms_queue`
- `a_host_whose_link_is_too_small_far_and_lossy_sends_little_twice_and_keeps_p4`
- `a_host_that_is_starved_of_cpu_starves_no_vms_queue`

`a_distant_host_still_goes_round_a_path_that_is_cut` bounds the patience. The two tests named `…_keeps_p4_with_a_path_cut` are marked as T5.

## Cost

- A host that is 100 ms from its nodes goes round a cut path 2 to 7 s later.
- While a host is paced, its quick disks are slowed, to as few as 6 requests a second. One slow disk can cause that on a distant host whose link has room.
- The pace takes a VM's queue to hold 32 requests. A deeper one waits longer in proportion.

## Review

**Broken (T25):** a tester put one VM's disk on slow drives, and stopped the agent for 0.5 s in every 2.5 s. Another VM's disk, on nodes that were well, then waited 12 to 19 s for a write of 32 MiB or 128 small reads. It had waited 0.7 s before the fix. On a host 120 ms away with room on its link, it waited up to 6.9 s. The narrow links were not run again, and the patience for detours was only read.
