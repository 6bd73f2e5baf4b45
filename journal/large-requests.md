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

## A second look: the cipher, and more threads

Every pass over the data now costs about the same, since each finds it in another core's cache or in none. These are µs for each MiB read, from a profile on a busy Xeon with AVX-512:

| | The drive's copy | CRC and AEGIS | Copy to or from a record | AES-GCM | TCP | The NBD socket | Those passes; in all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The node | 396 | 222 | 171 | 230 | 227 | | 1,246; 1,627 |
| The agent | | 107 | 139 | 217 | 153 | 270 | 886; 1,124 |
| fio | | | | | | 689 | 689 |

So the roofline of this design is about 2,800 µs, and the code is within 1.25 times that. A peer with no encryption and no stored sums, whose client is a library, makes only the drive's copy and TCP's two.
A write is such passes on three nodes: about 7,200 µs of theirs, and 2,100 more for fresh pages.

Each of these ran twice, in turns, on 16 quiet cores of an EPYC without AVX-512, with the same volumes and jobs as above. The build had no LTO or profile. Commit a559d1b3 has the two that lost.

| MiB/s, and the nodes' µs for a MiB | First fill | Writes | Reads | One disk's reads |
| --- | --- | --- | --- | --- |
| As it was | 985, 1,108 | 1,274, 1,209; 5,852, 5,929 | 3,220, 3,421; 1,794, 1,700 | 1,091, 1,055 |
| **Whole payloads are not copied together into one write** | 1,189, 1,099 | 1,316, 1,477; 5,594, 5,081 | 3,123, 3,386; 1,797, 1,711 | 1,052, 1,145 |
| That, and AWS-LC's cipher, sealing and opening out of place | 940, 1,060 | 1,211, 1,193; 6,012, 6,037 | 3,033, 2,983; 1,879, 1,906 | 970, 962 |
| That, and shards lend hosts' connections to two [I/O threads](io-threads.md) | 1,106, 1,135 | 1,216, 1,289; 5,978, 5,693 | 3,295, 3,462; 2,045, 1,968 | 1,106, 899 |
| The same, and peers' connections too | 1,311, 1,377 | 1,473, 1,445; 7,221, 7,211 | 3,368, 3,341; 2,102, 2,149 | 877, 1,024 |

Only the bold row is kept. It saves a tenth of the nodes' CPU in writes. On a shared ext4 disk, three short runs of each could not be told apart.

- **AWS-LC** sealed a record 1.7 to 2.6 times as fast as `ring` and a copy, on the Xeon. It also builds with gcc alone by now. But in the cluster it saved only 5 to 10% there, since the cipher then waits for the memory that the copy had fetched.
  And it uses VAES only with AVX-512, so on the EPYC it lost a tenth.
- **I/O threads on nodes** gave reads nothing. We had taken the shard's thread for the limit, but twelve of the sixteen cores were busy. Lending peers' connections gave a fill a sixth more, for a sixth more CPU. A starved I/O thread would then hold up heartbeats, unseen by its shard.

What stands in the way of reads is the number of passes. vhost-user-blk spares the NBD socket's two copies. The others can't go while data is encrypted and checked.
