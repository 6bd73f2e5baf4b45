# A million IOPS on a hundred nodes

## Status

Current. **97.4% of the million was served, where 99% is the goal.** No run broke a promise.

## Problem

One machine can't answer this: does a request's cost, and the tail, hold when a hundred nodes each have their own kernel, link and disk, and a rack is lost at the peak?
[The last such run](scaling.md#what-went-wrong) served 804,899 IOPS with a write p99 of 66 s, broke P4 on two starved hosts, and moved 1,864 targets that were on no lost node.

## Options

Each machine is virtual, and its traffic passes through a tunnel with one thread. A node has 6 cores and an 8 GiB disk. There is one hypervisor for each node, with 4 cores and six agents.
That is twice as many hypervisors as last time, so the two runs don't compare builds alone. There is one controller. The checker is told of no fault, and so excuses no stall.
Each hypervisor times [a TCP echo](../compare/echo.py) to ten nodes. Latencies include the VM's own queue. Processors differ by up to a factor of two between machines.

### Twelve nodes

[`twelve-nodes.toml`](../workloads/twelve-nodes.toml) offers 120,000 IOPS and drains a third of the hosts. At 25 s a node loses power for 8 s, and at 52 s a rack is cut off for 8 s.
At 85 s a node is destroyed. At 142 s another loses power and reboots beside it, and its volumes go on with no command.

| | 4c050ba8, four shards | 5148fe5b, two shards, machines of 8 and 6 cores |
| --- | --- | --- |
| Served | 119,722 | 116,423 |
| Violations, errors, failed moves | None | None |
| Write p50; p99; longest | 21 ms; 2.9 s; 54 s | 28 ms; 79 s; 133 s |
| Echo p50; p99, ms | 6.7; 37 | 8.2; 49 |
| Cores stolen from a node: median; most | 0.3; 3.8 | 0.9; 2.8 |
| Targets that left a node with no fault of ours | 449, whose flushes took 700 ms | 200, with round trips of 54 ms against 8 |
| CPU for a request in nodes + agents, µs, without the destroyed node | 100 + 60 | 105 + 75 |

The second was far worse, so we ran both builds in turns on a third set of machines, with two shards, for 20 s and with no fault. All served the whole load.

| In order | 4c050ba8 | 5148fe5b | 4c050ba8 | 5148fe5b |
| --- | --- | --- | --- | --- |
| Write p50; p99, ms | 15; 306 | 16; 151 | 17; 2,025 | 18; 4,305 |
| CPU for a request in nodes + agents, µs | Not sampled | 99 + 59 | Not sampled | 98 + 58 |

The builds can't be told apart there. That leaves the stolen time or the number of shards, or a difference that only faults show. We did not separate them.

On eleven nodes with no fault, two shards had a write p50 of 15 ms in one run, and four had 22 and 27. So the hundred nodes have two.

### A hundred nodes

[`million.toml`](../workloads/million.toml), with one of ten racks cut off for good after 32 s. The last two runs were on the same machines.

| | 4c050ba8 | 5148fe5b | 5148fe5b, `--load 0.7` |
| --- | --- | --- | --- |
| Served | 886,135 | 973,868, and 985,762 before the cut | 700,488 |
| Violations, errors, failed moves | None | None | None |
| Write p50; p99; longest | 257 ms; 55 s; 114 s | 31 ms; 28 s; 66 s | 15 ms; 247 ms; 9.5 s |
| The same inside the agents, in one sample of `status` | 82 ms; 1.5 s; 4.5 s | 30 ms; 0.82 s; 2.9 s | 14 ms; 139 ms; 1.6 s |
| Echo p50; p99, ms | 16; 80 | 9.3; 41 | 6.1; 37 |
| From the load's end to the last answer | 85 s | 20 s | 2 s |
| Targets that left the lost rack; other nodes | 4,359; 2,226 | 3,750; 404 | 4,016; 1,414 |
| Targets that moved twice | 10 | 3 | 29 |
| Cores stolen from a node: median; most | 0.7; 3.6 | 0.2; 2.8 | 0.3; 2.5 |
| CPU for a request in nodes + agents, µs | 111 + 69 | 95 + 60 | 113 + 72 |
| The same for their whole machines, with tunnel and load driver | 311 + 206 | 299 + 209 | 392 + 256 |
| A machine's CPU, measured from outside: median; most | 72%; 95% | 67%; 79% | 62%; 71% |

- **A request's cost holds:** 155 µs on a hundred nodes, against 156 to 158 on twelve.
- **The network is the limit, and Baton sends it little extra.** A node receives 187 MB/s, where three bare copies of the writes are about 190.
  In the first run a node sent about 1.2 batches for each request, heartbeats included, and one agent resent 31 of 48,000 requests. The tunnel's idle round trip is 2 to 3 ms.
- **The tail does not hold.** A disk has at most 32 requests in flight, so one that needs 300 IOPS falls behind once a request takes 100 ms.
  On eleven nodes, the slowest volumes were those whose nodes all had a slow echo.
- **Targets left other nodes only when those were judged sick,** at six times their peers' latency or more. In the second run those were two nodes, which had 1.8 and 2.4 cores stolen.
  We did not check the other runs' verdicts. In the third, 77 of those nodes' targets moved because their peers lost touch with them.

## Decision

Nothing was changed for these machines. We did not try holding peers' messages back for larger batches, since each request needs its own reply, and that is most of the 1.2.

## What went wrong

- We expected larger machines to lose less to their neighbours. They lost more.
- **A node that is sick while volumes are created gets none of their targets.** It then makes up the count with later volumes, which in this workload are idle.
  In the first run two nodes served under 900 IOPS with 420 targets each, and others served 14,000. Balancing by load waits for ten calm minutes, so it never ran.
- A node keeps its targets until it is four times slower than its peers. Near a link's capacity, less than that is enough for its volumes to fall behind.
- The first rehearsal was void. Our script edited a node's config without a flush, and the power cut emptied it.
