# T30: an agent with 2% of a CPU kept long reads waiting for over 10 s

The rest is [fixed](../turns.md) too, with `an_agent_that_seldom_runs_serves_a_queue_of_long_reads_in_time`.

## How it showed

The outside check stopped an agent for 980 ms of each second. Queued reads of 1 MiB waited 10.1 s in three runs of five, and 8 to 9 s in the others.

## Cause

It seems to be [T27's](T27-a-long-queue-is-still-paced.md): each piece of such a queue was paced.

## Fix

T27's. With it, 28 of 29 runs waited 4 to 9.3 s, and one on busy cores 10.1 s. That is ten turns of 20 ms, and nothing more was tried.

## Tests

T27's. What is left has none: the simulator's agents need no CPU, and with real processes it shows in one run of 29.

## Cost

T27's.

## Review

A tester found it rarer, and not gone. In 25 runs of the outside check's case, one read of 1 MiB waited 10.1 s, on busy cores. In the others the longest wait was 4 to 9.3 s, mostly 6 to 8. It did not repeat in 20 more runs with the same seed.
