# A calm cluster gives up on a mute peer sooner

## Status

Current.

## Problem

A rack that went silent stalled its volumes for 424 ms, nearly all of it the 400 ms of silence. A shorter silence would replace targets that are
only short of CPU, as they are in a storm, or whose connections are in TCP's timeout of 200 ms.

## Options

| Option | Verdict |
| --- | --- |
| 250 ms for all | It would apply on a starved machine too, where [turns of 170 ms](storm.md) have been seen. |
| Heartbeats every 25 ms | It doubles an idle node's CPU. |
| Let hosts' complaints shorten the wait | In a storm every host complains. |
| Four times the longest recent gap between heartbeats, and at least 250 ms | Built first. The stall was 271 to 306 ms. Most of a gap is the interval, which says nothing. |
| Eight times the longest recent *lateness*, and at least 110 ms | Built. In the simulator a glitch of 20 ms then moved a target: both of its connections were in TCP's timeout. |
| **The same from 100 ms, and then a new connection that goes unanswered** | Chosen. |

## Decision

[`silence.rs`](../crates/core/src/silence.rs) keeps how late any heartbeat has been in the last 5 to 10 s, the shard's own timer included. One that is 50 ms late brings back the full 400 ms.
Some other peer must have been heard within 60 ms, which rules out a glitch of everything. If that one's link has just lost packets, the least is 250 ms.

A mute peer is first dialled anew, beside the old connection, and has 15 ms and three round trips to answer. One that runs is so heard at once, whatever TCP's timers say.
A later answer is dropped, so a peer that was only slow keeps its connection and all that is in it. No message changed.

## Measured

The stages, from the logs of three nodes at a quarter of `peak-faults.toml`, in ms:

| | Killed | Silent |
| --- | --- | --- |
| Until it counts as lost | The process's end, and about 4 for a refused dial | 100, and 15 to 20 for the redial |
| From then to the first new target | 3 | 3 |
| To the last busy volume's | 9 more | 10 more |
| The longest request, in two runs | 25, 34 | 156, 142 |

The whole of `peak-faults.toml`, in memory on 32 virtual cores, in turns with d2047c4. Their host took CPU away in all runs but the last, so **only that one is a fair figure.**

| | d2047c4 | This |
| --- | --- | --- |
| CPU taken away, s | 573, 296, 126 | 1,033, 480, 7 (with a storm each) |
| Longest stall, ms | 14,336, 1,119, 312 | 4,297, 994, **145** |
| Longest while the rack was dead, under the pileup, ms | 562, 217, 189 | 81, 74, **26** |
| Write p99, ms | 11,887, 75, 17 | 2,783, 36, **2.7** |
| Changes of target | 2,240, 2,237, 2,210 | 2,215, 2,241, 2,216 |

Earlier quiet runs gave d2047c4 304 to 314 ms and a p99 of 8.6 to 10.6, and the build before this change 284 to 306 and 3.3 to 3.9. Too few writes meet the silence for it to explain that p99.
A calm second's p99 was 2.1 ms, and 4.8 and 4.1 while the rack caught up. `storms/everything` changed no target, and `storms/rack-lost` 13,335, once each.

Two quiet runs of a later, profile-guided build (about c91c24da) stalled for 137 and 138 ms, and for 24 and 29 at the kill. Their p99s were 3.1 and 2.9 ms: 2.4 in a calm second, and up to 8.6 and 5.6 in the catch-up.
`storm.toml` changed no target. With 600 agents, a killed rack still stalled a request for 174 ms, which has not been traced.

## What went wrong

A node that stops for 120 to 250 ms out of a clear sky now loses its targets, once, and didn't before. One erratic peer takes the gain away from all.
