# Long reads take turns in a boot storm

**Status:** current. The goal is still missed.

## Problem

While a thousand [clones](shared-bases.md) read their image, a bystander's write p99 should stay within twice the calm one. It was 18 to 41 times, on a machine where the readers, the hosts and the nodes shared eight cores.

`compare/clones.py --nodes 3 --cores-per-node 1 --apart` gives each node a core, the bystander and its agent another, and the storm the other four. The p99 was then 77 to 94 ms, against about 1. **So the cause was ours.**
A shard began every read that had come, and then summed, sealed and sent them all in one turn. A write waits out about five turns.

## Options

In memory, with 128 KiB reads and no limit to their rate. The calm p99 was 0.6 to 3.8 ms, since the machine's other cores were very busy. The calm median was 0.3 to 0.5.

| | The bystander's median, ms | Its p99 | The storm, GiB/s |
| --- | --- | --- | --- |
| 4c050ba8, in turns with the last row | 43, 54, 50 | 79, 94, 87 | 2.3, 2.3, 2.3 |
| Begin long reads by the clock, at 4 GB/s | 2.4, 2.0 | 45, 39 | 2.0, 2.2 |
| Send hosts only 512 KiB of long answers in a turn (b127837c, since removed) | 2.3 | 7.2 | 2.4 |
| A window of 128 KiB under way, plus what others take in that turn | 1.8 | 4.1 | 2.2 |
| Both of those | 2.1, 2.1 | 3.8, 4.3 | 2.4, 2.1 |
| Both, with a window of 256 KiB | 2.3 | 4.9 | 2.3 |
| **A window of 128 KiB, or of what others take if that is more** | 2.4, 2.2, 2.3 | 7.7, 6.5, 6.3 | 2.0, 2.1, 2.1 |

The last row is 2.0, 9.4 and 8.5 times its own calm p99s. Its build had other changes too, so it is not known whether its rule is worse than the sum.
With each clone held to 1 MiB/s it had 2.1 ms, against 1.3 in the calm and 2.4 before. With six nodes and no core kept apart it had 9.4 ms, or 11 times the calm. Those are one run each.

## Decision

[The window](../crates/core/src/flow/long_reads.rs). It is clocked by the reads' ends, so it also keeps them from queueing at a drive ahead of the log. It is in `core`, where a read that waits has not begun, and meets the fence only when it does.

- It acts only while a shard's long reads exceed 128 MB/s, and it has had a small request in the last second. Readers that are alone lose nothing.
  A small fleet took 354, 350 and 394 µs of CPU for a request with it, and 361, 352 and 394 with an endless window, side by side.
- A read stops counting after 128 µs for each 128 KiB, which is about what it takes a CPU. So a late or hung drive holds up no other.

The table above counted each read for a millisecond. On drives that take as long, that held a shard to 128 MB/s. These are two runs each, in turns, on eight cores of a busy machine.
The scans are 900 MiB/s of 128 KiB reads beside 900 small writes a second, on three shards with emulated drives.

| | No window | Counted for 1 ms | **For 128 µs** |
| --- | --- | --- | --- |
| Scans on drives of 1 ms: MiB/s served | 901, 901 | 370, 370 | 901, 901 |
| Their p99, ms | 4.4, 4.3 | 4,106, 4,119 | 4.6, 6.1 |
| Their p99 on drives of 100 µs | 2.9, 3.7 | 14, 5.9 | 4.1, 4.4 |
| The storm: the bystander's p99, ms | | 4.4, 4.0 | 2.0, 2.9 |
| That over the calm one | | 5.8, 5.4 | 3.1, 3.2 |
| The storm, GiB/s | | 2.0, 2.3 | 2.4, 2.5 |

**The price:** about a millisecond on the scans' p99, at a load where the small writes gained nothing. No real drive was timed.

## What went wrong

- Pacing by the clock had to spin, since the kernel's timers are too coarse. That probably took the core from the threads that stand in for the drive, whose reads then ended in bursts.
- The median is still six times the calm one: the core is full, and in memory it does the drive's copying too. Twice the calm would need reads cut into pieces of about 32 KiB, or a core that is kept partly idle.
- The bystander has a host to itself. Beside the readers it would also wait in their agent, and in their connections.
