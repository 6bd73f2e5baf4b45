# The pure log's cleaner, and five attempts to keep it out of the tail

**Status:** replaced by [a log with homes](log-with-homes.md), which has no cleaner. 571e0bb is its last form.

## Problem

[The pure log](pure-log.md) must copy what is still live out of old segments. In the drain that made most of the tail. With the cleaner stopped for two
seconds in six, write p50 / p99 went from 5.5 / 15.7 ms to **1.5 / 3.5**. Not flushing at all gave only 3.4 / 10.1, and serving its reads from memory 2.8 / 10.9
against 3.8 / 11.8. Whenever [the shared disk](the-write-cache.md) had a slow spell, the p99 was seconds.

## Options

Most figures are single runs, on machines whose disks drift by two to one.

### Where survivors go

One shard, in memory. *Moved* is the blocks copied for each one appended, and *spread* is the space allowed as a share of the live data.

| Survivors go to | Victim | Spread | Moved at 70 s | at 180 s | Disk at 70 s |
| --- | --- | --- | --- | --- | --- |
| the journal | emptiest | 150% | 0.79 | 1.05 | 2,608 MiB |
| the journal | emptiest | 175% | 0.49 | 0.70 | 2,992 MiB |
| the journal | by √age | 175% | 0.52 | 0.74 | 2,992 MiB |
| the journal | emptiest | 200% | 0.27 | 0.51 | 3,360 MiB |
| a cold head | by √age | 175% | 0.35 | 0.42 | 2,992 MiB |
| **a cold head** | **by √age** | **160%** | **0.43** | **0.54** | **2,768 MiB** |

### Pre-zeroing

A commit into new space costs the file system more, so at first all room was written ahead. Write p50 / p99:

| Written ahead | An idle machine, 30 s drain | The development machine, whole drain, nothing stolen |
| --- | --- | --- |
| Zeros | 617 ms / 22.9 s; 656 ms / 23.8 s | 2.5 / 11.3 ms |
| Random bytes | 638 ms / 25.0 s; 427 ms / 21.7 s | |
| **Nothing** | 3.5 ms / 4.8 s | 3.7 / 8.2 ms |

22 GB of zeros overran the disk's cache, so they were dropped (c92396c has them). Later just one lap of the ring was pre-zeroed, paid for by bulk writes. A
first fill then wrote 2.3 times its data, and 1 MiB writes to new volumes fell from 308–330 MiB/s to 198–244.

### A ring

The log goes round a few segments, each emptied as soon as replay no longer needs it, when half of its blocks have died. The disk then took 850 MB/s of writes and 600 of
reads, against 690 and 350 to 650. A spell in mid-run cost 1.3 to 2.6 s, against 7 to 11. The drain's write p99, for each run:

| Ring, in segments a shard | As the file is | After a rest of 25 s between the fill and the load |
| --- | --- | --- |
| 8 | 1.6, 10.3, 15.3, 20.3 s | |
| 11 | 0.68, 2.7, 12.0, 20.5 s | |
| **16, as it was** | 9.7, 15, 37, 37, 321 ms; 6.7, 6.9, 13.9 s | 1.2, 2.1 s |
| 26 | 133 ms; 3.0, 3.6, 5.7, 7.4, 9.0, 13.5 s | 165 ms |
| 28, shrinking | 61, 116 ms; 10.5, 12.1, 12.2, 17.6 s | |
| 38 | | 124 ms |
| 38, shrinking | 0.9, 10.1, 19.8 s | 70, 97 ms |
| 38, pre-zeroed | 187, 1,474 ms | |
| 38, pre-zeroed and shrinking | 54, 259 ms | |
| 26, pre-zeroed and shrinking | 49, 80 ms | |

### A second lap for hot survivors

| Simulated, a ring of 24 unless noted | Touched in 38 s, GB | Moved, MiB/s |
| --- | --- | --- |
| No second lap (rings of 22 and 26) | 13.9 | 225, 206 |
| A warm head, at its best (a ring of 10) | 12.2 | 357 |
| Hot survivors go round once more | 12.6 | 274 |
| **Up to three times** | 12.0 | 322 |
| For as long as the extent is hot | 11.8 | 351 |
| The same, with half the threshold | 10.5 | 671 |

| In turns, on a machine with a cache of 13 GB | Write p99, ms | Longest stall, ms | Nodes' cores | Written, GiB |
| --- | --- | --- | --- | --- |
| Primed and shrinking (as fc6646b) | 804, 58 | 3,672, 3,178 | 6.6, 6.7 | 45, 45 |
| With the second lap | 18.6, 7.0, 12.4 | 54, 22, 520 | 6.9, 6.8, 6.7 | 48, 49, 49 |

### Falling behind while flushes are long

The emulated disk is one queue in memory, on which new space is slower for 6 or 12 s in every 30.

| Write p99, ms | This disk | Emulated, mild | Emulated, harsh |
| --- | --- | --- | --- |
| The ring shrinks (137f610) | 457; 1,973 | 55 | 1,667 |
| A fixed ring and pace | 44 | | |
| Behind by the ready segments at most | 11.6 | 8.2 | 13.3 |
| Behind by up to 30, twice as readily, however long flushes get | 7.9 | 6.5 | 17.3, and 300 in a spell's last second |
| **Up to 30, until flushes take 12 ms** | 10.2, 10.1, 9.5 | 12.4 | 14.3 |

### Stopping in place of slowing (33aa6fe, removed by f7dcf90)

Switched each second within one run, it took p50 / p99 from 6.1 / 22.8 ms to 5.2 / 13.8. In whole runs it lost:

| Mostly in turns, on a quiet machine | In proportion | Stopping |
| --- | --- | --- |
| The drain's write p99, ms | 5.4, 9.5, 1,522 | 8.7, 11.8, 13.5 |
| `rack-silent.toml`: the longest stall, ms | 1,191, 546, 416, 460 | **3,801, 6,529, 3,332,** 441 |

### Tried, with no gain

| | Result |
| --- | --- |
| The kernel's idle I/O class for the cleaner | 5.1 / 14.6 ms against 4.9 / 13.5 |
| A flush through a file whose inode is clean | 4.8 / 15.2 ms against 4.6 / 18.1 |
| One background read at a time; larger or smaller cold writes | The same p99 |
| Writing each block into a dead one, so that nothing is cleaned (no Baton) | p99 of 9 to 31 ms, against 3 |
| Sending likely survivors straight to the cold head (simulated) | Moves fall from 281 to 95 MiB/s, but each commit is two writes |
| A ring of 35 segments in place of 23 | 280 MiB/s moved, against 330 |

## Decision

A cold head, a pre-zeroed ring of 20 segments, up to three laps for hot survivors, and a cleaner that may fall 30 segments behind. The drain's p99 was
5 to 10 ms on a calm disk, and still seconds on a slow one. It moved 2.75 times the bytes that it needed.

## What went wrong

- **All of it was fitted to one disk,** and each rule answered the last one's symptom. On a drive with no such cache we would have built none of them.
- We guessed that survivors in the foreground's commits would cost 0.3 to 0.4 moved. It climbed past 1, as cold blocks were mixed with hot ones.
- The store told bulk writes by the size of its commits. Commits also grow when the disk is behind, so an overloaded disk was given zeros at the highest pace.
- **The shrinking ring caused the spells that it was meant to cure.** It took long flushes for a full cache, and raised the cleaner's reads to 900 MB/s on a disk that was
  short of bandwidth. With the cleaner off, that disk took 35 GB of new space at a p99 of 8.3 ms. We found no way to tell the two causes apart.
- A cleaner that fell behind more readily used up its ready segments, and then took new space: 4.9 s on the emulated disk, against 12.6 ms.
- **Switching designs within a run misled us.** Both kinds of second shared one backlog, so the winner had left 6% of its work to the loser.
- Part of each gain was work prepaid or put off. Pre-zeroing also made the fill take 30 s for 14, which moved the disk's write-back out of the timed part.
- Map pages did not count as live, so a million scattered blocks made the log 6 times the data. And a brake for full disks also held back the records that free segments.
- Slowing repair while flushes were long slowed rebuilds too, and a fault test failed. A replica that is being rebuilt counts for no majority, so its delay is a risk.
