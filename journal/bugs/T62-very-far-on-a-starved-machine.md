# T62: requests take over 10 s when round trips jump to 820 ms

It showed in a run of the tests, and is what is left of [T24](T24-everyone-very-far.md).

## How it showed

`bench::sick::requests_end_in_time_when_all_nodes_are_suddenly_very_far_apart` failed once, on 32 cores at a load of 60 to 90.
Its workload was then run eight at a time, at a load of about 93. It broke P4 in 5 of 12 runs of 0.2.0's code, and in 3 of 12 with [T61](T61-slow-drives-hide-a-lossy-node.md)'s fix.
Two at a time, at loads of 25 to 37, all 12 runs passed.
The stalls that were looked at took 10.0 to 11.0 s. No target moved, no node was called sick, and no answer was wrong in those.

It failed again in a run of CI, at a load of about 55, with 10.1 s. That run showed no sign of starving: its driver was at most 3.5 ms late.
So the first guess, a lack of CPU, does not explain it. Whether load makes it likelier was not measured again.

## Cause

The margin is small in most runs. Counted from when a request is sent, as P4 counts, the longest stall of 16 runs was 6.8 to 10.9 s, with a median of 8.9. Three broke P4.
The report's 12 to 13 s includes the wait behind the VM's queue, and says little about that.

The disks that were traced had 1 to 10 answers a second, for ten seconds, with a queue of 32. Their requests spent nearly all of the wait after leaving the host.
None was sent twice or relayed. Three other runs logged their connections, and lost none, though one of them broke P4. Three things add up:

1. **TCP makes the round trips uneven.** The machine's default is BBR, which keeps a path's former shortest round trip for 10 s. So after the jump the nodes' windows stayed at about 18 segments.
   About 3 s later the connections were 10 s old, and BBR cut most windows to 4 segments, to measure afresh. Then 21 of the nodes' 24 sockets held unsent bytes, up to 290 kB.
   The last took 5 s more to recover. Meanwhile an append's round trip was 0.8 to 1.8 s.
2. **[Credit](../../crates/core/src/flow/credit.rs) takes that for a queue.** Uneven round trips lift the base only to 400 ms. Whenever the oldest append has waited over 950 ms, the path's credit falls to 32 KiB.
   Once they are steady at 820 ms they no longer count as late, so the base never rises again, and the credit grows slowly. In a failing run, 19 of 21 paths ended the fault with a base of 400 ms.
3. **[Turns](../turns.md) are too small to make up for it.** A volume has two in a round trip, each of 8 KiB or one write. At 820 ms, 32 such turns take 13 s.

## What was tried

These are real processes with the test's workload, four clusters at a time on four cores, at a load of about 70.

| Change | Runs | The longest stall, s |
| --- | --- | --- |
| None | 16 | 6.8 to 10.9 |
| Hosts pace no disk | 2 | 8.0, 8.8 |
| A base of 400 ms rises as soon as a second's round trips are alike | 4 | 6.9, 8.3, 9.0, 11.6 |
| CUBIC throughout | 4 | 5.0, 5.5, 6.0, 9.0 |
| CUBIC at first, as on most machines; a far and lossy connection may change to BBR | 4 | 5.1 to 5.9 |
| Turns of 128 KiB on every path | 4 | 4.7 to 5.5 |
| That, with the rising base | 4 | 4.8 to 5.6 |
| Turns of 128 KiB, where the base is 400 ms or more | 6 | 5.4 to 6.9 |
| Turns of 64 KiB there | 12 | 6.0 to 8.5 |

The last was taken to the simulator, and not kept. Where bandwidth is truly short it lengthens the waits, probably since small writes then take more of it from large ones.

| In the simulator | The longest wait, s | With turns of 64 KiB |
| --- | --- | --- |
| The case under Tests | 16.0, 13.0 | 7.5, 7.9 |
| The same, and the target sends at most 8 MB/s | 13.1, 12.4 | 16.7, 17.9 |
| `queues::no_queue_is_starved_when_a_node_dies_among_disks_that_need_seven_seconds` | 9.2 | 10.5, which fails |

Beginning every connection with CUBIC was not kept either. It overrides the operator's choice, [T5](T5-a-hosts-narrow-link.md) and [T7](T7-a-majority-that-loses-packets.md) would need measuring again, and it leaves the other two causes.

## Fix

On a link whose round trip is 400 ms or more, a volume has [four turns at a time](../making-up-turns.md). Each takes at least one write, so large writes gain as much as small ones. Slow drives don't count as far.

On real processes the longest stall was then 5.9, 6.6 and 7.2 s, beside one run of 9.2 s without it. In the simulator it is 6.1 to 6.9 s, with the narrow link or without.

It costs a queue of up to four times the length on such a link. No format has changed.

## Tests

That test showed it now and then. It has no mark any more, so every run must be clean.

The simulator has no TCP window, but shows the rest with a lag that wavers. `a_very_long_route_whose_round_trips_waver_keeps_p4` failed before the fix, and so did the case of `a_very_long_route_that_is_also_narrow_keeps_p4`:

- One host has 24 volumes on the same three nodes, with one target. Each is offered 20 writes a second, and has a queue of 32. One writes 64 KiB, and the others 8 KiB.
- For 24 s, the lag between nodes, each way, changes between 410 and 600 ms four times a second.

With a steady 410 ms, its longest wait is only 4.4 and 5.2 s.
