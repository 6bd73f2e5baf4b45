# A starved fleet: the 98-node failure in the simulator

**Status:** current. It adds to [health](health.md), and ends [T39](bugs/T39-a-storm-without-cpu.md)'s moves of targets.

## Problem

[On 98 machines](scaling.md#what-went-wrong), two starved hosts broke P4, and 1,864 targets left nodes that were not lost. `workloads/sick/starved-fleet.toml` shows neither,
since it starves all nodes alike and gives no host more than it can carry.

[`starved_fleet.rs`](../crates/sim/tests/scenarios/starved_fleet.rs) shows both. Ten nodes and four hosts are starved *by turns,* for 0.5 to 3 s at a time.
All lose 4% of their packets, one host has a link that is 200 ms long and too small, and a rack is cut off. That the real machines failed for these same reasons is not proved.

## Options

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A node in a bad spell was compared with peers that were between theirs | Trouble that most peers have had in the last 5 to 10 s must last 10 s to condemn | 17, 22 and 36 needless changes of 120 targets, with starvation alone | 0, 0, 0 |
| A congested shard sent pongs unasked. A host took them for answers, found its own link quick, and did not pace its disks | It sends pings, unless its own link is slow | Longest wait: 7.1, 7.5, 11.6, 10.5, 7.3 s | 5.7, 8.1, 6.8, 7.7, 7.1 s, with the next |
| Two survivors that lost each other in an election waited another 2.6 s for the old target | A replica that has stood once does not | The last failover ended 4.5 to 8 s after the cut | 4 to 4.5 s |

Five more runs, with other timing, had 7.0 to 9.7 s. Pacing closer to the slowest disk, at 0.7 of its wait in place of a half, gave 7.5 to 8.6 s, and was left out.

## Decision

All three. A node whose requests would wait a second is condemned at once, whatever its peers have had.

## What went wrong

- **A failover among starved nodes takes 4 s.** A shard allows 1.6 s for its own jitter, and as much again for its own stalls. With a host's queue of 5 s, little is left of P4.
- For up to 10 s after trouble that most nodes had, a node that falls sick keeps its targets.
- With two peers, one that took a bad link to the sick node for its own hid that node's sickness. So the rule needs three other nodes, and a cluster of three lacks it.
- Where the nodes' links were narrow, true pings made hosts send whole queues: 8.6 s in place of 4.5. Hence the exception for a shard's own link.
- The simulator's TCP has no congestion window. With CUBIC at 200 ms and 4% of loss, [T5](bugs/T5-a-hosts-narrow-link.md) stays.
