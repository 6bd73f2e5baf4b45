# Waits that were not the data path's: descriptors, cores and control work

**Status:** current. The figures predate [the log with homes](log-with-homes.md).

## Problem

With the disk at its quickest the drain's write p99 was 6 to 8 ms, and its maximum always near 50. In `pileup.toml`, where 8,000 reports and 1,000 moves arrive in one second, that
second's p99 was 438 ms against 5.

Timers in the shards' loops, for a run with a write p50 of 2.4 ms:

| | Each second, for each shard | Mean, µs | p99, µs |
| --- | --- | --- | --- |
| A commit | 910 | 1,060 | 3,290 |
| A turn of the loop | 5,560 | 78 | 325 |
| of which sending | | 29 | 150 |
| of which upkeep | | 4 | 81 |

A write waits for the commit in flight and then its own, which is 1.6 ms. The rest is six wake-ups in a row, of some 55 µs each on that virtual machine.

## Options

Each figure is one run, and the same code gave p99s from 6.5 to 11.6 ms.

### The 50 ms

It showed in reads too, and in memory. It was not congestion control (49.9 ms with CUBIC, 52.4 with BBR), nor a delayed ACK (46 to 55 ms with smaller segments or larger buffers).
Taking things away found it: **without the migrations it went.** An agent opens sockets for each VM that arrives. At 64 and 128 descriptors the kernel doubles its table, and in a process
with threads that waits for an RCU grace period. With the table grown at the start, the maximum was 17 to 23 ms.

### Cores

| | Write p50 / p99, ms | Read p99 / p99.9 | Shards' wait for a core | Nodes' cores |
| --- | --- | --- | --- | --- |
| As it was | 2.9 / 7.9 | 3.8 / 7.6 | 4% of the time | 6.7 |
| **Each shard kept to a CPU** | 2.9 / 8.1 | 3.0 / 4.9 | 1% | 6.7 |
| Another machine, as it was | 2.5 / 6.7 and 2.7 / 11.6 | 3.1 and 4.1 | 4% | 6.7 |
| Polling for 50 µs before sleeping | 2.2 / 7.3 | 3.4 | 3% | 7.8 |
| Polling for 300 µs | 2.1 / 7.2 | 3.0 | 0.6% | 11.3 |

The C library's allocator made no difference (386 s of CPU, against 379 to 393), nor did huge pages for agents.

### The pileup

| Where | Write p99, usually and in the worst second |
| --- | --- |
| 12 nodes, with the hosts and controllers on machines of their own | 4 and 4 ms |
| One quiet machine of 8 cores: the whole pileup, on a quarter of the cluster and load | 1.2 and 4.4 ms |
| The same, with its disk capped at 24,000 operations a second | 1.5 and 70 ms |

So it is the disk, which on one machine the nodes share with the catalog and every agent. That second took it from 18,500 writes to 43,000. On the capped disk, on two machines:

| | The worst second | The next | Reads, in the worst |
| --- | --- | --- | --- |
| Before | 70, 68 ms | 60, 56 ms | 49, 41 ms |
| The agent's archive thread makes the sockets and writes the log. A save that nobody awaits waits half a second for company. | 51, 45 ms | 14, 12 ms | 10, 8 ms |
| And the embedded catalog rests four times as long as each commit took, up to 30 ms | 32, 16 ms | 1.2, 1.3 ms | 5, 5 ms |

## Decision

- The descriptor table is grown while the process has one thread.
- A node can be given `cpus`. It does not poll before every sleep: that bought a sixth of the median for two thirds more CPU, and nothing at the p99. It now [spins while its waits are short](wake-ups.md#spinning).
- An agent's I/O thread touches no file, and the embedded catalog rests between commits.
- Moves are not spread over the ten seconds allowed. That would take a limit of 200 a second, and the storm needs 300.

## What went wrong

- A higher priority for the agent's I/O thread showed no gain. In a storm on a busy machine, 600 such threads starved the controller and the VMs: stalls of 225 and 51 s, against 6 and 30.
- The API still had the library's default key exchange, P-384, long after [members had dropped it](redialling.md). The pileup took 12.8 s over HTTPS. With X25519 (3cf7a60) it took 3.4 s, on larger controllers.
- An agent saved its exports by renaming a new file, and each discard that followed held the shared disk for 0.5 to 0.8 ms.
- Work grew with what was idle. Each hiccup of a peer had a shard visit its 10,000 replicas, and each agent visited all its disks twenty times a second. Without that, a small pileup went from a p99 of 1.3 s and 193
  target changes to 41 ms and none.
