# The benchmark and its checker

**Status:** current.

## Problem

The figure of merit is a write p99 of a few milliseconds, counted from when each request was due.
So the driver's own delays are part of the result, and it must still check every byte.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What drives the load? | One epoll thread in each worker process, with a timerfd. | Tokio's timers have a grain of 1 ms. fio has no moves, and keeps no history. |
| How is a history checked? | Every write has a value of its own, for which Gibbons and Korach give an exact test that only sorts. A unit test compares it with trying every order, on 20,000 histories. | A general search for a linearization (Knossos, Porcupine) is exponential at worst, and the drain has 1.4 million requests. |
| How does a VM move between machines? | It stays with one worker, and moves among the agents on that machine. Storage can't tell the difference. | Handing its record on would need bounds on clock error, which blur exactly the races that matter. |

## Decision

Data is a pool of random words XORed with a hash of each block's header. A reader checks it from the header alone. At 5,000 IOPS, three quarters of the driver's time is in system calls, and stamping and checking
are 2% each. It reports its own lateness, which shows when a run's figures mean nothing.

Bursts lie within a class's `iops`, so that the drain offers the 20,000 that its classes add up to.
Sequential requests wrap within the working set: taken literally, the logs class would walk out of its
8 MiB at once, and `fresh_share` would mean nothing. The rest is in `docs/BENCHMARK.md`.

## What went wrong

- A write with no answer was given until its successor's *acknowledgement* to land. That let a killed agent's write land just after the write that should have fenced it.
- Of two values that can't both be right, the checker blamed the one seen last, and so called a stale read a lost write.
- A request that was dropped during the fill was excused, because the run had yet to learn the volume's replicas. Time with no fault now always counts.
- The first traps for two planted bugs caught nothing. A zombie resends nothing unless its answers are lost too. And a woken agent finds the new target's announcement in its socket, so it never reads from the deposed one.
