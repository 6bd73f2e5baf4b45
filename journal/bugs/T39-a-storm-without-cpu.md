# T39: a storm on a machine that is short of CPU

## Status

The moves of targets have [a test and a fix](../starved-fleet.md), in the simulator. The stall is open, with no test. At 71a097d4 the storm passed on a quiet machine, with stalls of up to 3.8 s.

## Problem

`workloads/storm.toml` ran once at 1f588bc5, in memory, beside compilers and simulations: a load of 65 to 113 on 32 cores. No answer was wrong.

- After the 3 s glitch, the fleet served 12,000 of its 16,000 IOPS for some seconds, and took 12 s to clear its backlog. The longest stall was 13.9 s, and there were 439 violations.
- The load's own driver was up to 3.1 s late.
- One node was judged sick, with reads of 112 ms against its peers' 3 ms. Its 3,329 targets moved once.

## Options

The cause is not known. The machine may simply have lacked the CPU. Three changes since the storm last passed may also matter:

- io_uring's workers [stay on their shard's CPU](../handing-io-to-the-kernel.md), which strangers were using.
- [Shares](../cpu-shares.md) lower the IOPS of an overloaded shard.
- Shards [share a thread](../few-full-threads.md) during the glitch, and must spread after it.

The simulator has not told it apart from [T41](T41-half-the-cpu-at-the-peak.md). Ten nodes were starved by turns, with and without a glitch of 3 s, in one run each:

| CPU for a piece of work, µs | The longest wait without the glitch, s | With it, s |
| --- | --- | --- |
| 100 | 1.1 | 4.0 |
| 300, at which they just keep up | 2.4 | 6.2 |
| 600 | 9.0 | 12.2 |
| 900 | 14.3 | 13.8 |

The glitch adds about its own length, and only a fleet that is overloaded anyway passes 10 s. No target moved.

## Decision

None yet. Run it in turns with a1653040, on a quiet machine and then beside the same steady load.
