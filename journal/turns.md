# Turns: one rule for volumes that credit keeps waiting

**Status:** current. It replaces three rules of [the scheduler](scheduler.md) and [T8](bugs/T8-drives-that-carry-a-quarter.md), and one of [a host's pace](bugs/T5-a-hosts-narrow-link.md).

## Problem

Credit follows the rate that a sender has had, so a slow one stays slow. Each case of that had a rule of its own: shares by waiting bytes, shares that grew with the square of a wait,
a larger window for overdue disks in two sizes, and a pace for a late agent. A path also gave a write up after a fixed second, and then never timed it. T8, T24, T30 and T38 fell between those.

## Options

The rule that was tried: a volume that has waited 150 ms goes whatever its credit, once it has waited a *k*th of the queue that its path shows. All senders see the same queue, so all volumes wait alike.
Each figure is one run of the simulator. The first four rows had 100 ms for the 150.

| *k* on a shard; on a host | T8's longest wait, s, where bare drives need 7; 8.3 | Full links: % of use | Full drives: longest wait, s |
| --- | --- | --- | --- |
| 4; 8, with shares by waiting bytes | 8.8; 13.3 | 82 | 5.7 |
| 2; 6, with them | 9.3; 10.5 | 87 | 5.1 |
| 1; 6, with them | 12.5; 12.7 | 86 | 5.4 |
| 2; 4, with them | 8.9; 10.9 | 87 | 3.6 |
| 2; 4, alone | 8.7; 11.0 | 88 to 92 | 4.2 |
| **The same, with a link's base counted as queue** | 9.2; 12.8 | 92 to 95 | 3.0 |
| The old rules | 10.7; 13.3 | 93 | 3.2 |

The tests ask for 90% and 5 s. They count what is in flight at the end as unused, so a longer queue is what lowers that figure.

These rules were tried without, and stay:

| Without | A host's link of 6 MB/s, 200 ms and 25% loss: longest wait, s |
| --- | --- |
| Nothing | 7.6 |
| A whole queue in flight for a paced disk | 14.5 |
| A detour's patience from the silences seen, for a fixed 3 s | 15.9, and each byte sent 1.19 times |

Only reasoned about: to send any request that has waited 3 s. That bounds its wait by the bare path's and 3 s, but heartbeats would stand in the same queue of seconds.

## Decision

[`Credit::allows_turn`](../crates/core/src/flow/credit.rs) serves shards and hosts alike. Four more changes each let the estimate see a delay that is no queue:

| Change | Case | Longest wait before, s | After |
| --- | --- | --- | --- |
| A path gives a write up after a second, two flushes and its link's round trip; with turns | T38: 32 MiB to drives that are suddenly 900 ms late | 20.7 | 13.5 |
| Drives that have suddenly become very slow [pass for late](../crates/store/src/log/latency.rs) until two commits can tell | The same | 13.5 | 8.1 |
| An agent's own stop counts as late drives do | T30: 32 reads of 1 MiB, and 20 ms of CPU a second | 9.0 | 5.0 |
| A base over 400 ms is believed if a second's round trips lie within 20 ms | T24, on real processes: the longest stall, with the wait in the VM | 13.6 | 13.3, 12.8 |
| A connection that has timed out [gets 600 ms more](../crates/net/src/loss.rs); with [true pings](starved-fleet.md) | The same: violations of P4 | 65, 48 | 0, 0 |

In a traced run of T24, the busiest disk's requests waited up to 2.5 s. Two runs of the final code broke no promise either. Their stall was still 13 s with the wait behind the VM's queue of 32,
since that disk is offered five times what 32 requests carry in round trips of 1.2 s. TCP had room: its windows were far larger than what was in flight.

| In `flow`, `health`, `agent` and `tuning.rs` | Before | After |
| --- | --- | --- |
| Named constants | 68 | 72 |
| Times with a number of their own | 24 | 16 |

## What went wrong

- **One estimator has not replaced all the rules.** The host's pace, the growth for late drives and health's averages remain, and the named constants have grown by four.
- Waiting requests are not served strictly oldest first: volumes get equal turns, which comes to the same only where their queues are equally deep.
- Where all nodes' links are full, a host sent a few writes twice in two seeds of five, with trial rules. A shard reassures only the hosts that it has just heard from, which is the likely cause.
- A glitch of 0.7 to 1 s may now last up to 0.3 s longer, since TCP is waited for. That was not measured.
- Any steady round trip was believed at first. A lone sender's own queue is perfectly steady, and grew to 3.5 s. It must now have held back first.
- **T6 stays,** at 14 s for 128 MiB where a bare drive needs 0.5. A volume's 15 MiB in flight is the limit, and more needs memory for each VM's whole queue.
- **T17 stays,** and was not timed again. It is a matter of CPU alone.
- **T26 stays.** A transfer and a failover take about thirteen flushes together. To ask for votes during the candidate's own flush would save two to four, and its worse cases take 16 to 18.
