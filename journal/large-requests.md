# Large reads, and a first fill

**Status:** current. **The aim of reading as fast as an unencrypted peer is missed.**

## Problem

Large reads had 0.65 of the best peer's rate, and a first fill 0.57. That peer had no encryption or stored sums, and its files were written in advance.

A target's shard is the limit for reads. On a CPU without AVX-512 it took 1,510 µs for each MiB:

| CRC | AES-GCM | Copy to the socket | Copy to seal | Zeroing the buffer | AEGIS | TCP, wake-ups and the rest |
| --- | --- | --- | --- | --- | --- | --- |
| 213 | 206 | 173 | 137 | 125 | 50 | 606 |

## Options

Three nodes of two shards, four agents and fio share 16 virtual cores, in memory. There are eight volumes of 512 MiB, with four requests of 1 MiB in flight on each. Each figure is one run of 2 s, in turns.

| Each on top of the last | Reads, MiB/s | The nodes' CPU for a MiB, µs |
| --- | --- | --- |
| As it was | 3,393, **2,888**, 2,892 | 1,711, 2,004, **2,010** |
| Read buffers are used again without zeroing, and a read that one operation has served is not copied | 3,151, **3,139**, 3,241 | **1,776**, 1,705, 1,727 |
| A CRC that is made for blocks | **3,158**, 3,359, 3,519 | **1,734**, 1,614, 1,614 |

So the medians gained 8% and then 7%, though one run of the old code was as fast. In the profile, zeroing fell from 125 µs to 13, and the CRC from 213 to 131. Neither writes nor the peak changed by more than the noise.

| CRC of 4 KiB blocks, µs for a MiB: cached; not cached | Without AVX-512 | With it |
| --- | --- | --- |
| `crc-fast` | 83; 152 | 26; 54 |
| The crate `crc32c` | 59; 89 | 60; 162 |
| Four lanes with constant factors, and a prefetch | 46; 93 | 35; 92 |

**A first fill** is bound by what fresh memory costs. Once the machine's memory had been used before, it ran at 940 to 1,060 MiB/s, against 1,040 to 1,240 for overwrites.
Into memory that the hypervisor had yet to back, it ran at 355 to 377. [Preallocation](preallocated-folders.md) pays that beforehand, and gave 1,018.

## Decision

A store keeps up to sixteen buffers of long reads, and answers with the buffer itself where it can. A block's CRC has code of its own on x86 without AVX-512, and a test proves it equal to the library's.

## What went wrong

Sparing the copy alone showed no gain, at 3,403 MiB/s against 3,333. We took the copies for the cost, and the CRC for nearly free.
A test's drive left unwritten blocks as it found them in the buffer, and so relied on the zeroing.
