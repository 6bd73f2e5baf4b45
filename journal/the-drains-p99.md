# The drain's p99 is its largest writes

## Status

Current. **The aim of two thirds of 0.3.0's p99 is missed.** Nothing here was kept.

## Problem

The drain's write p99 is 1.4 to 1.7 ms on a quiet machine, and its p50 0.6. After the changes since 0.3.0, a request also seemed to take 17% more CPU.

## Options

All runs are `drain.toml` for 10 s, in memory, on 32 quiet cores. Each is one run unless it lists more. Runs of one build differ by about 100 µs in the p99.
The first two runs had 14% and 3% of steal, and are left out.

### The CPU

| µs for a request | Nodes | Hosts |
| --- | --- | --- |
| 0.3.0 | 243, 233 | 106, 100 |
| b577a5d9, with 0.3.0's profile | 290, 273 | 126, 116 |
| 0.3.0, on another machine | 286, 252 | 111, 111 |
| b577a5d9 with a fresh profile, and the trial's switches | 275, 260 | 119, 115 |

It was [the profile that guides the build](guided-build.md), which had gone stale. The hosts lost as much as the nodes, and the loss was spread evenly over our own functions.
The longer sums took 1.3 µs where the short ones took 1.4, and no function of loose blocks showed. What is left with a fresh profile, 2% or less, is within the noise.

### The stages of a write

A trial build stamped each message and turn, in the run below that sent 64 KiB at a time. Two runs without that had 1,290 and 1,460 µs for the largest writes. These are means in µs, from the agent's waking to its answer. A VM sees about 170 more for a small write, and 400 for a large one.

| | Share of writes | In all | Agent | Target | Follower | The answers' three turns | Waking | Behind another turn |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Under 64 KiB | 95.5% | 530 | 61 | 75 | 85 | 143 | 102 | 57 |
| 64 KiB | 3.5% | 688 | 119 | 152 | 123 | 148 | 83 | 55 |
| 256 KiB | 1.0% | 1,225 | 302 | 317 | 191 | 200 | 71 | 138 |
| Small ones between the p98 and the p99.8 | | 1,170 | 82 | 140 | 137 | 254 | 167 | 381 |

So about half of the tail is writes of 256 KiB, and the rest is small ones that met their turns.

**The roofline.** On the way to its first two copies, such a write is encrypted or decrypted four times at 5 GB/s, checksummed three times at 7, and copied nine times, five of those by the kernel.
That is about 750 µs, and with the VM's own 400 it is 1.15 ms. One write in a hundred is that large, so the p99 can't be much less while each hop stores the whole write before it forwards it.

| Trial | Write p50; p99, µs | CPU for a request, µs |
| --- | --- | --- |
| None, with the stale profile | 680; 1,589 | 394 |
| CUBIC, and socket buffers of 2 MiB | 711; 1,662 | 400 |
| That, and sending 64 KiB at a time | 698; 1,626 | 399 |
| No deferred copies | 643; 1,545 | 422 |
| Timeouts good to a microsecond, for late third copies | 660; 1,528 | 387 |
| No gaps, and no shared threads | 685; 1,594 | 396 |
| Yielding to io_uring's worker after each turn | 701; 1,624 | 398 |
| Preallocated folders that adopt segments | 659; 1,563 | 367 |
| That, and no worker | 655; 1,571 | 355 |
| Shards that always spin | 545; 1,505 | 705 |
| None, with a fresh profile | 692, 660; 2,141, 1,686 | 400, 380 |
| Short messages first, and 256 KiB of large ones a turn | 677; 1,684 | 388 |
| The same with 128 KiB | 688; 2,031 | 398 |
| Timeouts good to a microsecond | 678; 1,676 | 394 |

## Decision

No trial moved the p99 by more than the noise, and none is kept. Exact timeouts were among the best three times, but mio has none.

Cutting a large write into four entries would overlap the hops. By these stages it would save about 100 µs, since the target alone works on it for 420. It was not built.

## What went wrong

We expected wake-ups to make the tail, as they make a fifth of the median. Without any in the shards, the p99 was the same.
