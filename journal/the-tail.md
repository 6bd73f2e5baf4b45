# The tail while the disk is fast

**Problem.** Even with no slow spell of the disk ([young-segments.md](young-segments.md)) the drain's
write p99 was 6 to 8 ms, and its p99.9 was 20 to 28 ms, with a maximum that was always near 50.

All figures are from the benchmark machine. Most are from a drain at the full load but with a quarter
of the working sets, timed for 10 s, which stays within the disk's cache. Each is one run, and the same
code gave p99s from 6.5 to 11.6 ms, so only large differences mean anything.

## Where a write's time goes

Timers in the shards' loops, for a run with a write p50 of 2.4 ms and a p99 of 6.6:

| | Each second, for each shard | Mean, µs | p99, µs |
| --- | --- | --- | --- |
| A commit | 910 | 1,060 | 3,290 |
| A turn of the loop | 5,560 | 78 | 325 |
| of which sending | | 29 | 150 |
| of which upkeep | | 4 | 81 |

A write waits for the commit in flight and then its own, so the disk is about 1.6 ms of the 2.4. The
rest is six wake-ups in a row, of some 55 µs each on this virtual machine, and the turns between them.
Waking another thread costs the sender too: it is about an eighth of all the CPU that is used.

The goal is 2.5 times a bare p99 of about 1 ms. A program that does nothing but the drain's commits and
reads, round a small ring, has a p99 of 2.0 to 2.6 ms here. Baton with no disk at all (tmpfs) has
3.8 ms. So we no longer think that the goal can be met on this machine by tuning.

## The 45 ms

It showed in reads too, and on tmpfs, while no commit took over 7 ms and no turn over 3.

1. **TCP's congestion control**, we guessed: the default here is BBR. With CUBIC the maximum was 49.9 ms,
   against 52.4.
2. **A delayed ACK**, then, on loopback's huge segments. Smaller segments, larger buffers and both
   together left it at 46 to 55.
3. Taking things away found it. Without the large writes it stayed. **Without the migrations it went.**

An agent opens a few sockets for each VM that arrives. When it passes 64 descriptors, and 128, the
kernel doubles its table, and in a process with threads that waits for an RCU grace period. The table
is now grown at the start, while there is one thread. In the next undisturbed runs the p99.9 was 11 to
14 ms and the maximum 17 to 23. The p99 did not move.

## Cores

| | Write p50 / p99, ms | Read p99 / p99.9 | Shards' wait for a core | Nodes' cores |
| --- | --- | --- | --- | --- |
| As it was | 2.9 / 7.9 | 3.8 / 7.6 | 4% of the time | 6.7 |
| **Each shard kept to a CPU** | 2.9 / 8.1 | 3.0 / 4.9 | 1% | 6.7 |
| Another machine, as it was | 2.5 / 6.7 and 2.7 / 11.6 | 3.1 and 4.1 | 4% | 6.7 |
| Polling for 50 µs before sleeping | 2.2 / 7.3 | 3.4 | 3% | 7.8 |
| Polling for 300 µs | 2.1 / 7.2 | 3.0 | 0.6% | 11.3 |

Pinning helps reads a little and costs nothing, so a node can be given `cpus`, and the benchmark does
so on a machine with enough. Polling buys a sixth of the median for two thirds more CPU, and nothing at
the p99. It is not in the code.
