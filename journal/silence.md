# A calm cluster gives up on a mute peer sooner

## Status

Current.

## Problem

A rack that went silent stalled its volumes for 424 ms, nearly all of it the 400 ms of silence. A shorter silence would replace targets that are
only short of CPU, as they are in a storm.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| 250 ms for all | It would apply on a starved machine too, where [turns of 170 ms](storm.md) have been seen. |
| Heartbeats every 25 ms | It doubles an idle node's CPU, and gains 25 ms at most. |
| Let hosts' complaints shorten the wait | In a storm every host complains. |
| **Judge a silence against the gaps seen lately,** as accrual detectors do | |

## Decision

A peer that has sent nothing at all is lost after four times the longest gap in any peer's heartbeats of the last 10 s, and never before 250 ms. So one
heartbeat that is 50 ms late brings back the full 400 ms. Some other peer must still be heard, which rules out a glitch of everything. The shard wakes
for this deadline, and doesn't wait for its next heartbeat.

[Performance](../docs/PERFORMANCE.md#sick-nodes) has the figures.

## What went wrong

A node that stops for 250 to 400 ms out of a clear sky now loses its targets, and didn't always before. And one erratic peer takes the gain away from all.
