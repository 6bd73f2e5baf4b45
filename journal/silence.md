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

## What went wrong

A node that stops for 120 to 250 ms out of a clear sky now loses its targets, once, and didn't before. One erratic peer takes the gain away from all.
