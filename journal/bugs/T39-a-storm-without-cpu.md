# T39: a storm on a machine that is short of CPU

## Status

The moves of targets have [a test and a fix](../starved-fleet.md), in the simulator. The stall is open. `a_glitch_of_every_host_in_a_fleet_that_is_short_of_cpu_only_slows_it` shows one with the same trigger, and is expected to fail. At 71a097d4 the storm passed on a quiet machine, with stalls of up to 3.8 s.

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

That test has the last two rows' costs, and its first case waited for 16.4 s. About thirty [variants of the turns and the credit](../making-up-turns.md) were tried on it, each with two seeds.
They gave 9.7 to 26 s at 600 µs, and 13.7 to 27 s at 900. None kept both within 10 s, and none moved a target.

The bare CPUs don't explain that. An average node needs 3 or 4.5 s for all that its volumes' VMs can queue, and the glitch adds 3.

On real processes, a tenth of the storm's hosts and busy VMs ran on two shared cores, at 6,000 and 16,000 IOPS, before and after T41's fix.
All four runs kept P4, and moved no target. With the wait in the VM, their longest stalls were 5 to 34 s.

## Decision

None yet. One lead: a traced target was given 63 writes at once by a VM whose queue holds 32. A host that hears nothing resends by a relay, and a copy that comes by another way takes turns of its own.

## After the changes to flow

The marked test waits for 12.2 s in its first case, where it had 16.4. The bare CPUs need 3 s there, and the glitch adds 3, so half is Baton's. The lead above is probably [T1320](T1320-a-bulk-writer-waits-beside-a-relayed-host.md).
