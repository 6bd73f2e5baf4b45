# The cold log adopts segments, on block devices

**Status:** current. It adds to [the cold log](cold-log.md), and explains why [the long log](long-log.md) failed. Folders now adopt too [while the CPU is the limit](adopting-under-load.md).

## Problem

Two thirds of the drain's blocks survive the log, and are copied to the cold log. That is 0.45 of the 1.51 bytes that it writes for each one stored. The goal is 1.4, with the work that is put off.

## Options

The cold log can *adopt* the log's oldest segment as it is. Nothing is copied, and the log goes on in another slab. That can be decided for each segment.

Each figure is one run on 32 cores, with six nodes on one virtual disk. "Put off" is the growth of what has yet to go home, for each byte stored.

| A segment is adopted | The drain on disk, 60 s: written; put off | Write p99, ms | The peak in memory: write p99, ms | CPU for a request, µs |
| --- | --- | --- | --- | --- |
| Never | 1.51; 0.15 | 166 | 3.9 | 191 |
| Always | 1.06; 0.17 | 5,734 | | |
| While commits take under 2 ms | 1.29; 0.10 | 15,499 | 767, 6.8 | 194, 186 |

**Why it fails on that disk.** We read the kernel's counters every 4 s. For about 28 s the disk took the 600 MiB/s of a log that always adopts, at 0.2 ms a write, and the p99 was 4 to 8 ms.
By then about 13 GB of distinct space were dirty, which is [its wall](the-write-cache.md). It fell to 430 to 510 MiB/s, at 6 to 10 ms a write, until its host had written back.
A log that copies sends 770 MiB/s, but half of that goes round the same slabs. It touched the wall once, for 2 s.

By arithmetic, any mix of the two that writes under 1.4 dirties over 15 GB in each period. So does a log of 768 MiB in front of the cold log.
Sending the blocks that are likely to survive straight to the cold log would dirty about 13, but makes each commit two writes. It was not built.

In memory the cost is probably fresh memory, which a virtual machine is slow to give: the run of 767 ms was the first to use over 35 GB.

On an emulated drive it pays. These are one shard's part of the drain without its bursts, on 68 MiB/s, which is 1.65 times what guests write. Each is one run of about 15 s, on eight cores of a busy machine.

| | Written; put off; read back | Write p50; p99, ms |
| --- | --- | --- |
| Bare, by a simulation of the drive's queue with only the writes | 1 | 0.3; 7.2 |
| Copying | 1.42; 0.18; 0 | 5.0; 21 |
| Adopting | 1.14; 0.22; 0 | 2.4; 14 |
| Adopting, with 0.4 of the data, once the cold log has its full length | 1.19; 0.01; 0.06 | 2.4; 15.5 |
| The same, with write-back's writes cut from 256 to 32 KiB (not kept) | 1.19; 0.01; 0.06 | 2.3; 15.2 |

So the work that is put off levels off, and the p99 is 2.0 to 2.2 times the bare one, against a goal of 2. d2047c4 had 96 ms in [a like run](long-log.md).
Credit holds a few of the quiet volumes' writes for 150 ms there. A least patience of 20 ms cut that to 21, and raised the p99 of all from 14.3 to 16.7.

The whole drain then ran once for 180 s on 24 cores, with drives of 150 MiB/s. That is about 1.7 times what guests write to the busiest node, and 1.6 with their reads.
It wrote 1.23, put off 0.07, and read back 0.10. The write p99 was 6.4 ms, against 3.2 for the simulated bare drive, and did not rise from minute to minute. d2047c4 was not run beside it.

In folders on disk, in turns on those cores, the write p99 was 4.8 and **3,629** ms, against 27 and 6.1 for d2047c4. The bad run began in the slow spell that follows the fill, and the disk stayed slower for most of it.
`large-full.toml` ran beside all of these on eight other cores, in memory, with no violation. Its median second's write p99 was 5.0 ms in the first minute, 2.0 to 3.0 in the next eight, and **13** in the last.
That minute fell in the bad run. The machine lost 551 s of CPU to its host, at times that we did not record. That may explain both, and both were run again.

- The drain on disk has [an entry of its own](slow-spells.md).
- `baton bench workloads/large-full.toml --dir /dev/shm`, once on eight cores with little steal, had no violation. Its median second's write p99 was 2.5 ms in the first minute, 2.4 in the last, and 2.1 to 2.6 between.
  The build was f01b9670 with [trials B and D of rebuilds](full-rebuilds.md).

d2047c4 has no emulated drives, so a throwaway patch gave its queue the same model. The load was a quarter of the drain with half its working sets, on three nodes of one shard and 68 MiB/s, for 45 s.
Each row is one run on eight cores of a busy machine. The older build had no link-time optimisation, and the newer run lost 31 s of CPU to the host.

| | Write p50; p99, ms | Written; put off |
| --- | --- | --- |
| d2047c4 | 9.8; 49 | 1.47; not counted |
| 4c050ba8 | 2.8; 20 | 1.14; 0.17 |

## Decision

Segments are adopted unless a drive prefers overwrites, which a folder does. A block device does not, and nor does an [emulated drive](emulated-drives.md), which stands for one.
**So in folders the goal of 1.4 is missed,** since the write p99 counts first. To try the other way, have `prefers_overwrites` say no.

- The cold log is no longer than before, and at most four times what it holds. Its oldest segment of either kind is emptied first, into its own segments.
- A log of mostly first writes is not adopted. Those are seldom overwritten.
- Nothing records an adoption. A restart finds a long log, and adopts the old part again.

No real block device has been timed. One that is itself a virtual disk with such a wall may lose as these folders did.

## What went wrong

We expected the rule by commit time to get the best of both. It was the worst: it fills the disk's cache while all seems well, and then adds copies when the disk is slowest.
