# The cleaner, and what it costs

**Status:** replaced by [a log with homes](log-with-homes.md).

The figures are from `cargo run --release -p baton-store --example drain`, which gives a store one
shard's part of `workloads/drain.toml`: 43 MB/s of writes over 1.3 GB of live data. Counts of blocks
were measured with one shard on tmpfs, for 180 s. *Moved* is the blocks that the cleaner copies for
each block appended. *Spread* is the space allowed, as a share of the live data, plus 256 MiB.

## Finding what is live

Reading a victim whole would read more than the foreground writes. Instead each segment ends with a
summary of the extents that have had blocks in it. The cleaner looks those up, and reads only what
the maps still point to. So the counts of live blocks only choose the victim, and no mistake in them
can lose data. They may drift: removing a volume reads none of its pages, and a recount follows.

## A wrong guess: survivors back into the journal

The first version put survivors in the foreground's commits, to save a flush and a second write
path. We guessed at 0.3 to 0.4 moved. It began there, and climbed as cold blocks were mixed with hot
ones and moved again. Weighing victims by age did not help. A throwaway model of the same load said
that a separate head and age together would halve it, so we built that.

| Survivors go to | Victim | Spread | Moved at 70 s | at 180 s | Disk at 70 s |
| --- | --- | --- | --- | --- | --- |
| the journal | emptiest | 150% | 0.79 | 1.05 | 2,608 MiB |
| the journal | emptiest | 175% | 0.49 | 0.70 | 2,992 MiB |
| the journal | by √age | 175% | 0.52 | 0.74 | 2,992 MiB |
| the journal | emptiest | 200% | 0.27 | 0.51 | 3,360 MiB |
| a cold head | by √age | 175% | 0.35 | 0.42 | 2,992 MiB |
| **a cold head** | **by √age** | **160%** | **0.43** | **0.54** | **2,768 MiB** |

160% is what keeps twelve shards within about 35 GB for the length of the drain.

## Pace

Background work earns credit for each block that the foreground writes, and a little by the clock.
The cleaner's rate follows the price of its victim and how far the store is over its goal, so it
settles at what is needed instead of starting and stopping. While the pool grows, new segments are
written ahead with zeros, about one block for each one taken. Bulk writes skip that.

## What the tests and the benchmark found

- A million scattered blocks made the journal 6 times the data. Their map pages, as large again as
  the data, did not count as live, so the cleaner chased a goal that it could not reach. Now 1.3.
- In that same fill a checkpoint could not keep up, and a restart replayed 7 GB. Steps in a turn now
  grow with what the turn wrote, and an overdue checkpoint speeds up. It replays 73 MiB.
- Near full, deep writes outrun the cleaner, so commits are then held back for up to 20 ms. The first
  version of that brake made things worse: it also held back the records that free segments, while
  the cleaner went on taking new ones. The cleaner now waits once three are pending.

## Not established

We have no latency figure for the store alone that we trust. Every run with twelve shards met a
machine so busy that the device was saturated at about 0.5 to 1 GB/s, where fio had seen 2.7. So the
sizes of zeroing pieces and cold writes are reasoned, not tuned. Those runs did show two things about
overload. With zeroing off, p99 while the pool grew was 10 to 15 ms, against 23 to 310 ms with it
on (one run of each variant). And once the cleaner ran as well, `submit` at times held the loop for
100 to 290 ms; we suspect that its reads use up the block layer's 256 requests.

The spread has changed since, and nothing is zeroed any more: see [stocking-room.md](stocking-room.md).
Most victims are now read whole after all: see [young-segments.md](young-segments.md).
