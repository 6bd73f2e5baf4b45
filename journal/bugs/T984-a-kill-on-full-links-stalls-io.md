# T984: a kill on full links stalled I/O

## Status

Fixed in part: votes no longer wait, but a stall of over 10 s has been seen since.

## Who found it

An independent tester.

## How it showed

Every node's link was offered twice what it carries, and one node was killed. I/O stalled for up to 18 s, and 8 runs in 11 passed the limit. With no kill, waits were 5 to 10 s.

## Cause

Votes, heartbeats and a new target's first entry stood behind 4 MB of data in each socket. A failover crossed those queues six times.

## Fix

[The queue waits in Baton, where urgent messages pass it.](../urgent-messages.md) In ten runs the longest wait was 6.5 to 8.1 s, with a median of 7.3. With no kill the median was 6.2.

## What is left

On d5c917a0, five runs had 6.4, 7.1, 8.8, 9.0 and **12.0 s**. The last was on a busy machine, and was not traced. A write that dies with its target stands in the queue twice, so a queue of over 5 s can pass the limit.
The case has no mark for that, but a scenario has.

## What it cost

No CPU that could be measured, and no change on the wire. A full link takes more and smaller system calls.

## Tests

The two scenarios in [`full_links.rs`](../../crates/sim/tests/scenarios/full_links.rs) take 14.7 and 3.7 s if nothing passes, and 3.6 and 0.25 s now.
[`urgency.rs`](../../crates/net/src/tests/urgency.rs) checks the order, and a real socket. The case is [`kill_on_full_links`](../../crates/baton/tests/cases/kill_on_full_links.sh).

`no_write_outlasts_the_promise_when_a_target_dies_on_full_links` is expected to fail. There the links alone need 8 s, and a write waits for 15.6 s after the kill.
