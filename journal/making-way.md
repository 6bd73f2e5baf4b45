# The cleaner makes way

**Status:** replaced by [a log with homes](log-with-homes.md).

**Problem.** On a quiet machine the drain's write p99 was 721, 35 and 1,136 ms. We had put that down to the disk's
[write cache](the-write-cache.md). **That was wrong, at least on this machine.** With the cleaner switched off it took
35 GB of new space in a row, with no spell and a p99 of 8.3 ms.

A trace of each shard showed the real cause. Flushes took 0.4 ms before the cleaner began, and 1 to 3 ms after: it
reads 700 MB/s and writes 300, beside the journal's 550. The device's speed drifts, and at its slowest it barely does
that much. The ring took the long flushes for a full cache, and [shrank](priming.md#the-first-lap). That raised the
cleaner's reads to 900 MB/s while next to no new space was being taken, and flushes went to 25 ms for ten seconds.

Figures are single runs of `drain.toml` with trial builds, unless they say otherwise. Builds were running beside most.

## Doing less: three designs that were not built

| Design | How it was tried | Result |
| --- | --- | --- |
| Write each block into a dead one, so that nothing is ever cleaned | A throwaway program that makes only the disk's operations | p99 of 9 to 31 ms with whole records, against 3 for appends with the cleaner's traffic. It saturates once space is in 4 KiB pieces |
| Send blocks that are likely to survive straight to the cold head | Simulated | Moves fall from 281 to 95 MiB/s and reads from 578 to 355, but each commit is two writes. We reckoned the net gain at 15% of the device's time |
| Keep the ring in memory, and read nothing back | Arithmetic | 15% of the working set, where the goals allow a tenth |

The same program showed that buffers on small pages make the drain's I/O ten times slower here, since each page takes one of
the device's 256 descriptors. Nodes [already use huge pages](node-memory.md).

## Doing it later

Long flushes have two causes, with opposite cures. A device that is short of bandwidth wants less copying, and one whose
cache is full wants less new space. We looked for a way to tell them apart, and found none: all operations stand in one queue.

But **to pause the cleaner helps with both, for as long as the journal has ready segments.** So the ring is now 20
segments, with 6 more kept ready. The cleaner may be one segment behind for each 0.4 ms that a flush takes, up to 30. Past 12 ms it
takes the pause to be futile, and falls no further behind than the ready segments cover ([`pace.rs`](../crates/store/src/upkeep/pace.rs)).

No machine with a full cache was to be had, so we emulated one, in memory: a single queue of 4.5 or 3.3 GB/s, on which new
space costs 2.7 ms a MiB more for 6 or 12 s in every 30. That is our model of such a device, and no more.

| Write p99, ms | This disk | Emulated, mild | Emulated, harsh |
| --- | --- | --- | --- |
| The ring shrinks (137f610) | 457; 1,973 | 55 | 1,667 |
| A fixed ring and pace | 44 | | |
| Behind by the ready segments at most | 11.6 | 8.2 | 13.3 |
| Behind by up to 30, twice as readily, however long flushes get | 7.9 | 6.5 | 17.3, and 300 in a spell's last second |
| **Up to 30, until flushes take 12 ms** | 10.2, 10.1, 9.5 | 12.4 | 14.3 |

The fourth row ran away in the end: with no ready segment left, pausing took more new space, which made flushes longer still.
Hence the last row's limit. Its emulated runs shared the machine with the independent check. [The timed runs](../docs/PERFORMANCE.md#the-drain) are of that row.

**What it costs.** Up to 480 MiB more disk for each shard, and only where there is room. The smaller ring moves about a tenth more when the disk
is at ease. The work is put off and not saved, so a disk that is too slow for good is still too slow, ten seconds later.

**Also tried,** by switching every two seconds within one run, which cancels the device's drift. Cold writes of 1 MiB gave
9% more commits and the same p99. One background read at a time, in place of four, changed nothing. Neither was kept.

## What is left

A block trace shows a commit as three trips through the device's one queue, of 0.2 to 0.7 ms each: the data, the inode (this ext4 has no
journal) and the flush. A write waits for one and a half commits. With a disk that takes 0.2 ms in all, the drain's p99 was still 3 ms.
In a shard's profile, TCP takes 40% (over a third of that in waking the receiver), the disk's system calls 9%, and copying 8%. No function of ours has 2%.

## A scenario that failed on the way

The shorter checkpoints moved one simulated overload onto another course, where a write waited 7.1 s and 6.5 are allowed. Nearby
settings passed, but that would have fitted the setting to the seed. The trace showed a fault in [the pacing of a lagging
follower](queues-in-the-vm.md). It counted bytes, where its lane counts entries, so a volume whose next writes were large got a
third of its share. It now counts entries, and the wait is 5.4 s.

We then tried seven more placements of each such scenario. The change helps little on average, and **the tests' seed is one of the kinder ones.**

| The longest wait in eight placements, simulated | Before | After |
| --- | --- | --- |
| Disks of 20 MB/s, where the average one is offered 25 | 3.8 to 7.2 s | 3.7 to 7.2 s |
| Of 16 | 5.2 to 8.7 s | 4.7 to 9.1 s |
| Of 18, with a node killed | 4.3 to 6.2 s | 4.0 to 6.3 s |
| A node lost, and another's link at 9 MB/s, where it is offered about 20 | 4.9 to 12.0 s | 5.6 to **12.1 s**; over 10 in three |

In the two bad cases that we traced, the volumes behind the bottleneck were served evenly. On the link they were offered nearly four times what
they got, so that is the [limit that arithmetic sets](queues-in-the-vm.md#what-arithmetic-allows). ([Part of that load has since left the link.](narrow-links.md#targets-make-way-too))
