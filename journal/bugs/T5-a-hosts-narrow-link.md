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

Both parts are in [`pace.rs`](../../crates/core/src/agent/pace.rs). The link counts as slow while pings take 100 ms on a third of the paths in use, to two nodes or more.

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

## The second fix

- **A full link passed for quick.** Only a silent path was pinged, and a full link keeps bringing answers. So in the run that had got worse, nothing was paced at all. A path is now also pinged every 250 ms while a request has waited that long.
  That run's longest wait is 7.2 s, and the one at 6 MB/s has 11.2 s.
- **CUBIC.** A connection that repeats a segment with a round trip of 100 ms or more changes from CUBIC to BBR, as the outside check proposed. Its `narrow-host-cubic` went from 39 and 40 s to 12, 15 and 19 s.
  On connections that are made after the link has changed, it had 5.7, 7.1 and 12.2 s.
- The pace is bounded by the link's own queue, since [T25](T25-pacing-for-a-slow-disk.md).

Two more designs were tried for the cut path at 6 MB/s, and left out. Pacing closer to the slowest disk's rate gave 9.2 to 12.4 s, and would be slow to end.
Pacing harder while pings queue gave 7 to 11 s. But it took loss for a queue: the run with 25% of loss went from 7.7 to 10.0 s and more.

## What is left

These are the longest waits in seconds, one for each run, of the review's 80 disks with real processes and a debug build on a busy machine. They offer 1.5 times a link of 48 Mbit/s, which has just become 200 ms long.
The floor is the same requests on 12 bare connections, to a server that answers at once. When its path is cut, it moves those requests to two other connections with no delay.

| | Bare TCP | Baton |
| --- | --- | --- |
| 4% of loss | 10.0, 10.2, 12.9 | 9.4, 9.9, 10.4, 11.3 |
| The same, where CUBIC is the default | 37.9, 38.1, 38.4 | 13.7, 15.7, 16.4 † |
| The same with BBR, and a queue of 3 ms, which drops 30% | 26.1, 27.1, 27.4 | 32.8, 33.7, 36.2 † |
| No loss, and one path cut | 8.9, 9.5, 12.6 | 8.8, 9.2, 9.9, 13.5 |

† With an earlier and tighter form of T25's bound.

- **A cut path** straddles 10 s, as its floor does. The detour stands in the link's queue twice, once to find the way and once with the requests. The relay's connection then carries two nodes' disks.
  Left to try: spread a node's disks over all their followers.
- **The outside check's `narrow-host`** had 5.8, 7.2, 10.1, 10.2 and 13.4 s with the second fix, and 8.2, 10.4 and 15.8 s without. The likely cause is that BBR keeps a path's former round trip for 10 s. No floor was measured for that load.
- **T8's other half: drives that carry a quarter of the load.** It has [its own file](T8-drives-that-carry-a-quarter.md).

## Tests

These failed without the fix:

- `a_host_whose_link_is_too_small_starves_no_vms_queue`
- `a_host_whose_link_is_too_small_far_and_lossy_sends_little_twice_and_keeps_p4`
- `a_host_that_is_starved_of_cpu_starves_no_vms_queue`

`a_distant_host_still_goes_round_a_path_that_is_cut` bounds the patience. Of the two tests named `…_keeps_p4_with_a_path_cut`, the one at 6 MB/s is still marked as T5.
The other failed without the second fix, and so did `a_connection_that_is_far_and_lossy_leaves_cubic_for_bbr`.

## Cost

- A host that is 100 ms from its nodes goes round a cut path 2 to 7 s later.
- While a host is paced, its quick disks are slowed, to as few as 6 requests a second.
- A path whose requests wait for over 250 ms carries four more pings a second.
- A connection keeps BBR until it closes. BBR yields less to other traffic than CUBIC does.
- The pace takes a VM's queue to hold 32 requests. What waits beyond that is [not paced](T27-a-long-queue-is-still-paced.md).

## Review

**Broken (T25):** a tester put one VM's disk on slow drives, and stopped the agent for 0.5 s in every 2.5 s. Another VM's disk, on nodes that were well, then waited 12 to 19 s for a write of 32 MiB or 128 small reads. It had waited 0.7 s before the fix. On a host 120 ms away with room on its link, it waited up to 6.9 s. The narrow links were not run again, and the patience for detours was only read.

T25 has been fixed since. The second fix is not yet reviewed.

A tester ran the outside check's `narrow-host-cubic` once, as root: the longest wait was 14.6 s, as the known issue says. **The change to BBR needs a permission that the shipped units lack.** Linux gives a process without `CAP_NET_ADMIN` only the algorithms in `net.ipv4.tcp_allowed_congestion_control`, which lacks BBR by default where CUBIC is the default, and loads no module for it. The refusal is ignored, so such a connection keeps CUBIC. This was found by reading, and by a bare socket of an ordinary user, which was refused an algorithm that was not listed. It was not run on Baton. The added pings were only read.

## A second look

Nothing more was tried or measured. In each row of the last table, bare TCP passes 10 s in at least one run, so no change above TCP would keep P4 there. `narrow-host` has no such floor, and may be Baton's own.

## After the changes to flow

The marked test waits for 12.3 s. The link is 97% busy with useful data, and each byte is sent 1.03 times. On average the queues explain 2.9 s, so the simulated wait comes from uneven shares and the detour.
Bare TCP had 8.9 to 12.6 s with such a load, on real processes. No small fix was found.
