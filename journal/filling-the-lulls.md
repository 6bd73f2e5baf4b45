# A cleaner that fills the lulls

**Status:** replaced by [a log with homes](log-with-homes.md).

**It was built (33aa6fe), and taken out again (f7dcf90).** It won within a run, and lost in whole runs.

**Problem.** The drain's write p99 was 5 to 15 ms, depending on how quick the shared disk happened to be. Its speed drifts by
about two to one, over minutes, so two whole runs can't be compared unless they differ by more than that.

Most figures here therefore come from trial builds that **changed their behaviour each second, within one run** of `drain.toml`,
with the latencies of each kind of second pooled. Compare only within a row. Builds and simulations were running beside most.
One second's backlog can spill into the next, so small differences mean nothing.

## What the tail is made of

| Write p50 / p99, ms | As it was | Changed |
| --- | --- | --- |
| The cleaner stopped, for two seconds in six | 5.5 / 15.7 | **1.5 / 3.5** |
| Commits not flushed at all, as a bound | 5.5 / 15.7 | 3.4 / 10.1 |
| The cleaner's reads served from memory, as a bound | 3.8 / 11.8 | 2.8 / 10.9 |

So the cleaner makes most of it. By fio the device moves about 2 GB/s in all, and takes 15 to 20 µs for each operation. The drain
writes 850 MB/s, reads 700, and makes 20,000 operations a second or more. When the device is at its slowest, that is all that it has.

## What did not help

| Write p50 / p99, ms | As it was | Changed |
| --- | --- | --- |
| The kernel's idle I/O class for the cleaner | 4.9 / 13.5 | 5.1 / 14.6 |
| A flush through a file whose inode is clean, which saves a trip | 4.6 / 18.1 | 4.8 / 15.2 |
| One background read at a time, or smaller cold writes (both beside the change below) | 3.6 / 8.4 | 3.5 / 8.3; 3.6 / 8.2 |

We had expected most of the idle class, since `mq-deadline` holds such requests back until nothing else is under way.
The second row's gain is within the noise, and [that flush is not promised to work](flushing.md#the-choice).

A longer ring saves less than we had guessed: with 35 segments in place of 23, the cleaner moved 280 MiB/s and not 330.

## What seemed to

The cleaner [slowed in proportion](making-way.md#doing-it-later) to a flush's length. So in the very moments that make the tail
it still went at half its pace. And while it waited for the disk it saved up credit, up to 16 MiB, which it then spent at once.

So it was made to **stop** whenever a flush took longer than its arrears allowed, and otherwise to go at up to one and a half times the
foreground's pace. It kept next to no credit.

| Write p50 / p99, ms; and MiB/s moved | In proportion | Changed |
| --- | --- | --- |
| As the fourth power | 4.6 / 18.1; 296 | 4.4 / 13.6; 285 |
| The same, and no credit kept | 4.6 / 18.1; 296 | 4.4 / 11.9; 301 |
| As the tenth power, and no credit kept | 3.9 / 10.2; 281 | 3.5 / 8.0; 277 |
| **Stopping, and no credit kept** | 6.1 / 22.8; 304 | **5.2 / 13.8**; 286 |

**A variant that ran away.** Letting the cleaner fall behind more readily, by the square root of a flush's length, did well on this
disk. On [our emulation of a full write cache](making-way.md#doing-it-later) it used up the ready segments before a spell had begun in earnest.
The journal then took new space, and the p99 was **4.9 s**, against 12.6 ms. So the allowance stayed at 0.4 ms a segment, and
once making way was futile the cleaner hurried to keep two segments ready. That gave 14.3 ms there, on a busier machine.

## Whole runs

| Mostly in turns, on a quiet machine | In proportion | Stopping |
| --- | --- | --- |
| The drain's write p99, ms | 5.4, 9.5, 1,522 | 8.7, 11.8, 13.5 |
| `rack-silent.toml`: the longest stall, ms | 1,191, 546, 416, 460 | **3,801, 6,529, 3,332,** 441 |

The drain can't tell them apart. With a silent rack the cleaner that stops was worse in three runs of four, and the one that we looked at went wrong as the rack came back.
We did not trace it. We suspect the hurry past 12 ms, which adds copying just when the disk is overrun: [the shrinking ring's mistake](making-way.md) again.

**Our method misled us.** Seconds of both kinds shared one backlog, so one kind could leave its work to the other. In the row that we went by, the winner had
moved 6% less, and on a device this full that is a lot. Nor does a second's trial ever reach the limit of the arrears, where the worst runs are made.
The two rows with a steeper curve did equal work, and may still hold a gain.

## What is left

The median is set by how full the device is, and the bad runs by its being a little over full. So less must be copied. We see two ways, and have built neither.

- Let the ring grow through all the spare space while the device is short of bandwidth, and not just by 30 segments. By our reckoning a lap of 25 s leaves 28% of its
  blocks alive, against half. It must not do so on a device whose cache is full. Our one trial, on an emulated disk, was too mild to reach the limit.
- Keep large writes out of the ring, in a stream of their own: they are a third of its bytes. We reckon that at a tenth to a fifth of the device's time. It needs a commit that spans two places.
