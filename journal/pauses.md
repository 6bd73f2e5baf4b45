# Pauses are not queues

## Status

Current. It changes how [the scheduler](scheduler.md) counts a path's delay.

## Problem

[At full size](where-the-time-goes.md) a lost rack took the write p99 from 58 ms to 978. The slowest disks had one replica in that rack, and another on a machine that had lost half of its CPU to neighbours.
One machine shows the same ([T988](bugs/T988-an-unsteady-follower-beside-a-dead-node.md)): a node is dead, and another runs for 10 ms in every 50.

Credit took every round trip beyond twice the shortest for a queue, and fell to 32 KiB while the oldest write was late. But holding back shortens no pause.
What is held back misses the commit that begins when the node runs again, and waits out another pause.

The limit is a bare log on that node, with one commit in flight: a p50 of 76 ms, and a p99 of 245. The limit of any change to credit is to have none.

## Options

The question is how a sender tells a pause from a queue. These were switches in a throwaway build.

| What counts as a pause | Result |
| --- | --- |
| The spread of the writes' own round trips | Not built. A busy drive's commits grow with the credit, so the spread would feed itself |
| The spread of the heartbeats' round trips | Not built. Only the latest heartbeat is echoed, so no pause shows as more than 50 ms |
| The gap between two heartbeats' arrivals | At the limit in all three stories. But on a full link heartbeats come unevenly, behind our own bursts. Three scenarios of `saturation` failed, and one of `starved_fleet` |
| The lesser of that, and the longest silence | Two of those three still failed |
| **The longest silence, less a heartbeat's interval** | All pass. A queue keeps delivering, and a pause does not. On a busy connection this misses 50 ms of each pause |

In the simulator's stories of `unsteady.rs`, a write's p50, p90 and p99 in ms, with its VM's queue:

| | A follower is often stopped | The target is | The link's delay wanders |
| --- | --- | --- | --- |
| Before | 78; 209; 379 | 73; 215; 304 | 59; 218; 367 |
| Gaps between heartbeats | 60; 145; 235 | 59; 151; 247 | 50; 131; 278 |
| **Silences** | 60; 143; 237 | 59; 151; 247 | 53; 155; 321 |
| No credit anywhere: the limit | 58; 143; 236 | 58; 140; 234 | 49; 129; 266 |

A memory of 3 s in place of 1 s gained nothing, nor did counting three pauses for a write in place of two.

On real processes, with the gaps between heartbeats, side by side on a busy machine. Each row is one run:

| | A write's p50; p99, ms | The p99 over the bare log's |
| --- | --- | --- |
| Before | 584; 12,738 | 54 |
| Pauses between nodes | 157; 625 and 143; 470 | 2.5 and 1.9 |
| No credit between nodes | 142; 456 | 1.8 |
| Pauses between nodes, and no credit in agents | 132; 366 | 1.5 |

So once nodes stop holding back, agents do. With silences, three builds ran side by side, three times:

| | A write's p50, ms | Its p99 | The p99 over the bare log's |
| --- | --- | --- | --- |
| 2835598b | 209, 427, 352 | 767, 7,831, 6,479 | 3.1, 33, 27 |
| Pauses between nodes | 146, 156, 140 | 548, 587, 479 | 2.4, 2.4, 1.9 |
| **And agents are told** | 138, 147, 131 | 465, 547, 417 | 2.0, 2.3, 1.7 |

With every change of flow together, d5c917a0 had 120 and 394 ms in one run, or 1.6 times the bare log's p99.

### Our own queue

On a full link, turns let a path's queue grow to twice a volume's wait, and the base rises on that queue. Once votes and heartbeats could pass it, we tried to shorten it too, whenever the socket had lately kept data unsent for 50 ms. One run each:

| Longest wait, s | `kill-on-full-links` | Simulated, one narrow link: twice; five times its load | All links |
| --- | --- | --- | --- |
| **As it is** | 6.8 | 2.4; 3.0 | 2.6; 3.2 |
| The base does not rise | | 2.5; 3.0 | 2.5; 2.9 |
| That, and no turns | 7.3 | 5.3; not run | 2.6, with 89% of the link in use; not run |
| That, and turns only up to 400 ms of queue | 7.0 | 3.1; 3.8 | 3.1; 6.4 |
| That, and turns only while under 150 ms is unsent | | 3.9; 6.2 | 4.3; 2.9 |

None gains, so the window still widens on its own queue. We suppose that turns are what keeps a busy connection's share of a link against the others'. The gaps between heartbeats still fail three scenarios there, since heartbeats can't pass what the kernel has.

## Decision

- Each peer has [its longest recent pause](../crates/core/src/flow/pauses.rs), which fades over a second. A shard has its own, for the path to its drive.
- A write's credit covers two such pauses more, at the path's usual rate. So the queue that a wrong guess can cause is bounded by twice 400 ms, however many senders there are.
- Third copies and repair get no more. No request waits for them, and on a machine that is really full they would stand ahead of the writes that a majority needs.
- A target tells its hosts of a needed follower's long pause, as it does of late drives. That needs no new field, so older agents gain too.
- A target does not tell of its own. When it did, a starved target's hosts emptied their queues into it, its sickness seemed harmless, and it kept its targets.
- A shard that is late through its own work has no pauses, since its long turns are a queue.

It adds no constant. The earlier trial, more patience on a path that a degraded volume needs, was not pursued: it adds a rule, and lengthens real queues just when a node is lost.

## What went wrong

- The first story in the simulator drew its faults and its load from the same dice, so each build met other faults, and the differences were noise.
- The first runs on real processes showed no gain, even with no credit. The machine was overloaded, and the stopped node could not do its work in its 10 ms.
- **A saturated shard's long turns passed for pauses.** The scenario in which all nodes lose half of their CPU passed on its six seeds, by luck, and failed once other changes had altered their course. Its longest waits, over seeds 0 to 26:

  | | Mean, s | Over 10 s |
  | --- | --- | --- |
  | a19f3874 | 8.2 | None |
  | With long turns as pauses | 8.7 | 10.3, 11.9 and 12.1 s |
  | With no pauses beside an overloaded shard | 7.7 | 10.8 s |
  | That, and no [extra turns for small writes](sharing-a-shard.md) | 8.1 | 11.8 s |

  The last two waits were not traced. The first of them was seed 26, which passes on the final code only because its course has changed again. There none of the 27 seeds passes 9.6 s.
- [At full size](where-the-time-goes.md#was-credit-the-cause) the gain was not shown.
