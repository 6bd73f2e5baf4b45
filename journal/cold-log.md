# A cold log for scattered blocks

**Status:** current. It adds to [a log with homes](log-with-homes.md). The drain's median p99 was better than 571e0bb's on [two machines](earlier-figures.md#the-main-job), and worse on a third.

## Problem

With write-back in place, `drain.toml` collapsed on our benchmark machines, where six nodes share one virtual disk: half of the load was served, and
the write p99 was 80 s. We reproduced that once. It had 19 violations, all stalls (P4). There was no error, and all data read back right.

Two throwaway programs, with no Baton, showed why.

| Trial | Result |
| --- | --- |
| New space, in writes of 1 MiB | 3 GiB/s for 13.2 GiB, and then 500 MiB/s. In writes of 256 KiB, 340 MiB/s |
| Past that wall: 4 KiB at the start of each clean piece that a 1 MiB write had made | 83 µs |
| Then 4 KiB further and further in: at 64, 128, 256 and 512 KiB | 191, 268, 445 and 841 µs |
| The same in pieces that were made by writes of 256 KiB; of 16 KiB | Up to 287 µs; no rise |
| 25,000 scattered writes of 8 KiB a second, over 16 GiB | All are taken before the wall. Past it, 13,000 to 19,000 |

So the disk remembers the pieces in which space was first written, and seems to count as dirty **all between the first and last changed byte of a piece.**
A few scattered writes dirty most of a MiB. Its host writes back about every 37 s, and it has 14 GB for each such period.

Write-back in place dirties 20 GB by that count, and needs 21,000 writes a second beside the commits. Past the wall the disk gave 11,000 to 14,000 in all.
That is a lasting shortfall, and so no order of service could have cured it.

## Options

Dirty space is from a model of the drain, in its second period. The runs differ from 39d32e0 only in the store, and each figure is one run's write p99.

| | Log, MiB | Dirty, GB | p99, ms |
| --- | --- | --- | --- |
| All survivors go home (39d32e0) | 256 | 20.4 | 79,561 |
| The log grows, and nothing is written back | 4,000 | about 19 | 4,850 |
| A cold log, but a quarter of a unit goes home | 128; 64 | 19.5 | 11,215; 14,066 |
| Half of a unit goes home | 256 | 13.4 | 37, 1,020, 2,654 |
| | 128; 64 | 13.1 | 144, 145, 16,245; 5,149 |
| Only whole units go home | 256 | 12.6 | 4,624, 28 |
| | 128 | 12.3 | 191, 4,260 |
| **Whole units and hot extents go home** | 128 | **11.8** | 6.6, 6,001; and in turns, **82, 687, 6.2** |
| 571e0bb, in those turns | | | **66, 5.9, 7.0** |

Two or three runs that span three powers of ten are weak evidence. We chose by the model, and by the spells in mid-run: all runs of the other
cold logs but one had a spell, and one of the five of ours.

## Decision

Write-back puts scattered survivors in a **cold log**: slabs of bare blocks, filled in order, that are never replayed. To the index they are still in the log.

- Whole units go home, and so do the blocks of an extent that has a quarter of its blocks in the log.
- **The one parameter is `cold_log_bytes`,** 4 GiB a shard. The cold log is also at most twice the data, and half of the spare space.
- It takes blocks only while it is twice as long as all that is not at home. So its oldest segment is mostly dead when it is emptied.
- It empties when the shard is idle, or a drive is being drained.
- The log is 512 MiB, which brings `store/uniform.toml` from 2.405 to 2.35. In front of a cold log that can hold all of the data it is 128 MiB.
- A batch of write-back takes up to four segments when it is behind.

**It does nothing for a node that is full or large.** The first has no room for it. On the second the log itself, at 0.25% of the data, is longer.
On a roomy node it trades bytes for operations: the drain writes 1.53 bytes for each one stored, against 1.42.

### The log's first lap is zeroed

The fill's 16 GB overrun the cache, and the load begins while the disk takes 420 MiB/s of new space. The log's first lap was all new space, so a backlog formed.
Now large writes pay for zeroing that lap on a thin device, at one byte for eight (`prezero.rs`). A fill costs 1.12 where it cost 1.01. A block device gets no zeros.

| Four rounds in turns | Write p99, ms | The timed part begins at, s |
| --- | --- | --- |
| 571e0bb | 6.7, 6.0, 5.9, 10.4 | 40 to 45 |
| The cold log alone (201d7f3) | 5,526, 1,569, 5,038, 6,144 | 26 to 28 |
| **With the first lap zeroed** (12e2421) | 6.6, 1,922, 11.3, 3,344 | 22 to 33 |

No run had a violation. Zeroing has since been spread out, since a whole slab at once halved a rebuild's pace. [The later runs](earlier-figures.md#the-main-job) had no slow start.
Over 180 s they had three or four stalls each, of up to 2.1 s, about 40 s apart.

**What is left.** In a slow spell the disk takes 600 to 700 MiB/s of this store's writes, and the drain needs about 780. In these runs the spell ended 24 to 48 s after the start.
571e0bb writes its fill twice, so its timed part began after that. Ours often begins before. We did not slow the fill to suit the benchmark.
Outside a spell, the two have a p99 of 5 to 20 ms in nearly every second.

The margin afterwards is about a sixth. One run of 180 s had a p99 of 3.0 s from its start, and three blips of 0.3 to 0.9 s later. The cold log reaches its
length after about 250 s, and the model then adds up to 1 GB a period for compaction. **That has not been run,** so the gain may shrink there.
Another run of 180 s collapsed after 70 s, to a p99 of 121 s with 13 stalls that break P4. 571e0bb had 13 s and ENOSPC just after it. A run that we had
killed had probably left the file system nearly full, and there is then no cold log. We did not confirm that.

## What went wrong

- **A store that filled up quickly could stop committing for good.** The cold log counts as free space, and its slabs counted toward the log's floor. So homes took the last
  slabs, and the records that would have emptied the cold log had none to go in. A review found it. While there is a cold log, a floor's worth of slabs is now kept free.
- **Our model first took the pieces to be 256 KiB,** and so favoured sending half-full units home. The runs disagreed. With pieces of 1 MiB it fits them.
- Shortening the log of every small store made the simulated overloads worse. So did a cold log behind a log that was as long as the data. Neither was kept.
- We expected a shorter log to cure the start. At 64 MiB it did not.
- Cold blocks on a drive that returned old passed for sound until they were read.
