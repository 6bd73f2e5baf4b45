# A folder adopts segments while its shard's CPU is the limit

## Status

Current, but [the longest gap is 400 µs again](the-lost-cpu.md). It adds to [adopted segments](adopted-segments.md), and changes the rules of [spinning](spinning.md) and of [spaced turns](spaced-turns.md).

## Problem

Shorter gaps and readier spinning had bought latency with CPU. Against 0.3.0, IOPS for each core had fallen by 10% at the peak, by 18% with faults, and by 21% beside greedy VMs, whose neighbours' p99 had risen too.
Nobody had measured which change cost what.

### How it was measured

A trial build (the commit "Try other ways to arrange a shard's turns", with its `slices.py`) switches all of its processes between variants, in slices of 0.2 to 3 s of one run. So the variants share the machine's moods, and their CPU compares to about 2%.
Each table is one such run in memory, on 32 virtual cores that did nothing else. Its build profile was stale and its cores were slow, so a request took 290 µs where [the last figures](spaced-turns.md) have 230. Compare only within a table.

### Where a request's CPU goes

One profile of half of the peak, on a quicker machine, before these changes:

| µs | |
| --- | --- |
| Write-back to the cold log: on the shard; its writes; allocating its room | 16; 5; 7 |
| Sockets | 26 |
| Commits: building them; io_uring and its worker | 7; 14 |
| Decrypting, encrypting and coding messages | 20 |
| Sums, the map and checkpoints | 17 |
| The protocol, the loop and the rest | 35 |
| **Nodes; agents** | **147; 59** |

Sleeping and waking are under 10 of the nodes' 147. The rest is spread thinly over cache misses: the hottest instruction outside a copy has 0.6 µs. So write-back is the one large part that a write can do without.

### Where a write's time goes

Means in µs, from stamps on every message. The first three rows are before the changes, and the rest after. Stamping takes CPU and fresh memory, which on full shards adds about a third, and much of the tail.

| | To the target | In it | To a follower | In it, with its commit | Back | In the target, with its own | To the agent | In all | At the VM |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The drain, up to 64 KiB | 96 | 69 | 75 | 132 | 86 | 50 | 82 | 591 | 884 |
| Of those, from the p98 to the p99.8 | 221 | 210 | 95 | 243 | 203 | 138 | 122 | 1,232 | |
| Its writes of 256 KiB | 250 | 199 | 218 | 265 | 82 | 63 | 66 | 1,142 | 1,155 |
| The peak, with 4% of steal | 312 | 304 | 187 | 543 | 272 | 460 | 122 | 2,200 | 2,700 |
| Of those, from the p98 to the p99.8 | 1,446 | 1,243 | 437 | 2,297 | 1,176 | 3,339 | 231 | 10,168 | |
| A disk in a burst, in `peak-bursts.toml` | 163 | 234 | 104 | 334 | 136 | 158 | 73 | 1,202 | |

Load stretches every stage on a shard by about three times, and the two with a commit by more. The shards work for 0.6 to 0.85 of their time, and io_uring's worker needs the same core.
So there is no one wait to remove. A write queues behind other requests' work, in each of four turns.

## Options

### Ways to arrange a turn

`peak.toml`, with its shards nearly full. The p99s were too unsteady to rank.

| | CPU for a request, µs | Write p50, ms |
| --- | --- | --- |
| Gaps of 200 µs | 299 | 1.73 |
| No gaps | 302 | 1.52 |
| Gaps of 400 µs | 289 | 1.84 |
| That, even for deep queues, and no spinning: the rules of 0.3.0 | 284 | 2.09 |
| 400 µs, and a second look when a commit ends | 296 | 1.63 |
| Or answers sent before hosts' requests are handled | 291 | 1.80 |
| Or a yield to io_uring's worker after each commit | 290 | 1.98 |
| Or one timerfd in place of epoll's timeouts, which is exact | 290 | 1.89 |
| That, with a target's own commit put off for up to 400 µs, to share a follower's | 290 | 1.86 |
| No gaps, and each of the last four | 297 to 302 | 1.55 to 1.69 |

None of the new ones moves the trade between the two. In the drain, the timerfd cost 4% more CPU.
In a later, disturbed run, nothing was gained by confirming reads with the quicker follower, by preferring it more strongly for writes, by deferring copies beside slower paths, or by deferring none of a deep queue's.

### Adoption

| `peak.toml` | Nodes' CPU; all, µs | Write p50; p99, ms |
| --- | --- | --- |
| Copying, with gaps of 200 µs | 191; 293 | 1.46; 5.8 |
| Adopting | 176; 278 | 1.38; 3.4 |
| Copying, with 400 µs | 190; 292 | 1.67; 4.1 |
| Adopting | 166; 267 | 1.68; 3.4 |
| Adopting while a shard works for 0.6 of its time | 167; 269 | 1.63; 3.2 |
| Adopting, with no gaps | 185; 287 | 1.11; 3.0 |

Adoption [loses badly](adopted-segments.md) on a disk that is slow to take fresh space, and a rule by the commits' time had lost worse. A rule by load alone would meet the same disk on its busiest shards.
What tells the cases apart is the CPU's part of the time in which a shard works or awaits a commit:

| The tenth, the median and the ninth tenth of periods of 50 ms | Works | The CPU's part | Periods that would adopt |
| --- | --- | --- | --- |
| `peak-faults.toml` in memory | 0.36, 0.55, 0.73 | 0.93, 0.96, 0.97 | 81% |
| `noisy.toml` in memory | 0.48, 0.82, 0.91 | 0.86, 0.94, 0.96 | 94% |
| `drain.toml` on the shared disk | 0.34, 0.41, 0.51 | 0.34, 0.42, 0.51 | **None** |

### Fresh space

An adopting log commits to slabs that nothing has written. ext4 and XFS then have to record that, and a virtual machine has to be given the memory. In tmpfs that falls on io_uring's worker, and so on the shard's core.
The allocating thread can write zeros there first. Each cell is a run of `peak.toml`, or slices of one. The two columns are from different machines, and the second had 4 to 5% of steal.

| | Only allocated | With zeros |
| --- | --- | --- |
| A machine's first run: write p99, ms | 767 | 540 |
| Its second, which needs 11 GB more than the first | 860 | **11** |
| In memory that has been used before: CPU for a request, µs (both on the second machine) | 284 | 289 |

In that first run, slices that copied did better than those that adopted: a p50 of 3.0 ms against 4.3. Commits probably wait for the lock of the file that is getting zeros. **No real file system on a quick drive was timed.**

### Greedy VMs

| `noisy.toml` | Nodes' CPU; agents', µs | Web VMs' write p50; p99, ms | Thousands of IOPS |
| --- | --- | --- | --- |
| As it was | 96; **63** | 1.42; 7.1 | 121 |
| Gaps of 400 µs | 95; 62 | 1.40; 7.3 | 121 |
| That, and no spinning | 93; **42** | 1.44; 7.5 | 122 |
| That, and gaps for deep queues too: the rules of 0.3.0 | 92; 42 | 1.92; **6.0** | 118 |
| **Another run:** the rules of 0.3.0 | 91; 42 | 1.93; 6.9 | 120 |
| Adoption, no spinning for a busy shard, and no gaps for deep queues | 84; 45 | 1.33; 8.3 | 128 |
| That, with a least share of 8 | 90; 46 | 1.24; 5.5 | 120 |
| That with 16 again, and gaps of 200 µs for deep queues too | 82; 45 | 1.53; 5.5 | 127 |
| The same with 300 µs | 82; 45 | 1.71; 6.7 | 125 |

So the lost CPU was all agents that spun for nothing, and the lost p99 was the gaps that greedy disks did away with.

## Decision

- [A shard is bound by its CPU](../crates/node/src/bottleneck.rs) if it works for 0.45 of its time, and the CPU's part is 0.7 or more. Its store then adopts segments in folders too. No format changes, and a restart has always adopted them.
- While a log has adopted segments, its fresh slabs are written with zeros by the thread that allocates them. A slab whose zeros have hung stays out of use until the next start.
- An agent does not spin while its answers come with a [share](cpu-shares.md).
- Where a shard has set a share, a deep queue does away with its gaps for 2 s at most. A least share of 8 does as well, but would halve what a bursting disk gets.
- The longest gap is 300 µs.

One run each. "0.3.0's rules" is this build with its gaps, no spinning and no adoption. **It is not that release,** which took perhaps 4% less CPU than those rules do here.

| | CPU for a request, µs | Write p50; p99, ms |
| --- | --- | --- |
| `peak.toml`, with 5% of steal: 0.3.0's rules | 293 | 2.18; 8.9 |
| **This decision** | 289 | 1.65; 5.6 |
| With gaps of 200 µs | 289 | 1.49; 4.8 |
| `peak-faults.toml`: 0.3.0's rules | 257 | 1.58; 3.0 |
| This, with gaps of 200 µs and no zeros | 259 | 1.21; 3.2 |
| Half of the peak at twice its load, all served: 0.3.0's rules | 185 | 4.2; 59 |
| **This decision** | 194 | 2.7; 39 |
| `peak-bursts.toml`: **this decision** | 269 | 1.6; **420** |

These shards were so full that the gap hardly mattered. On quicker cores each 100 µs of it had saved 2% of the CPU, which is why it is 300.

### What stands in the way

**Half of 0.3.0's latency, a tenth of the bursts' p99, and 10 ms at twice the load are all missed.**

- With no gaps at all and adoption, the peak's p50 is two thirds of what it is with 0.3.0's gaps. Half needs a third of the work gone, and the largest part left on a node, its sockets, is about a fifth.
- One write in a hundred has 256 KiB, and takes [1.15 ms](the-drains-p99.md) on idle shards. Half of 0.3.0's p99 is 1.5.
- A bursting disk needs a mean of 1 ms, and had 1.37. It asks about a third of a core of its target, on top of the two thirds that the peak takes. Only moving other volumes away would make that room.
- At twice the load, shards work for 0.88 of their time, and their workers take the rest.

## What went wrong

- We took wake-ups for the largest cost, and tried four ways to have fewer or cheaper turns before we trusted the profile.
- The gap was the suspect for all of the lost CPU. It had about 3% at the peak, and 1% beside greedy VMs.
- Three of the first twelve runs went beyond the memory that their machine had used before, and had a p99 of a second or more whatever the variant. We first blamed adoption.
