# Write once, or write back in place

**Status:** replaced by [a log with homes](log-with-homes.md).

We chose to write data once before measuring anything ([store-layout.md](store-layout.md)). This is
the other side, built to check that choice. **The log-structured store stays.**

| Side | Commit |
| --- | --- |
| Write once | `0b2f9fd` |
| A bounded journal, with write-back | `8bf53a9`, removed by `54a0ffa` |

`6a17467` is an earlier copy of the variant that lacks a file, and does not build.

## The variant

It keeps the journal, maps and checkpoints. Each extent gets a fixed home of 1 MiB, in a sparse file
of its own. Once the journal passes 512 MiB, the cleaner takes the oldest segment and writes its live
blocks home, neighbours in one write. It flushes once for the segment, and only then do the maps
point home. So overwrites within about ten seconds are absorbed. A home is overwritten only once the
map that has let go of its old block is durable, and every earlier read has finished.

It does not give trimmed space back, large writes go through the journal like any others, and it
keeps the map of every block, which a store made for this design might do without.

## The drain

`baton bench workloads/drain.toml` at full load, in turns, on a fresh 32-core machine with one
virtual disk. *Bare* is the p99 of 3 s of `compare/bare-flush.fio` just before. All measured.

| Run | Bare, ms | IOPS of 19,992 | Write p50, s | Write p99, s | Handoff p99, s | Nodes' CPU, s | Written, MiB | Peak disk, MiB | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| once 1 | 0.82 | 19,209 | 0.34 | 22.1 | 1.38 | 205 | 37,449 | 41,446 | 0 |
| once 2 | 0.95 | 20,789 | 0.25 | 21.2 | 1.27 | 217 | 39,231 | 42,708 | 0 |
| once 3 | 1.11 | 19,794 | 0.34 | 20.1 | 1.91 | 213 | 36,817 | 44,453 | 0 |
| back 1 | 0.98 | 13,966 | 3.03 | 57.4 | 2.63 | 164 | 28,531 | 36,660 | 149 |
| back 2 | 0.82 | 14,341 | 1.58 | 54.8 | 1.96 | 163 | 29,448 | 35,100 | 10 |
| back 3 | 1.35 | 14,907 | 1.56 | 57.7 | 2.45 | 172 | 31,444 | 36,444 | 40 |

Neither side carried this load on that machine, so these latencies measure a backlog, and the table
says only which side saturates later. Writing once caught up for 10 to 15 s in the middle of each run,
with a p99 of 4 to 9 ms in each second. (Run 2's IOPS include a backlog from the warm-up.) Write-back
never caught up. It wrote less and used less CPU because it served less: IOPS per busy core were
2,860 to 3,080, against 3,190 to 3,480.

We did not keep the text of the violations. With queues that long we suspect the bound of 10 s on a
request, but have not shown it. A comparison below saturation is still owed.

## One store alone

`cargo run --release -p baton-store --example drain -- FOLDER --shards 1 --periods 6 --period-s 30`,
on tmpfs on a busy machine, so the counts mean more than the times. These are from just before
`bb77a76`, when the spread was 160% and not 200%.

| In the last 30 s | Write once | Write back |
| --- | --- | --- |
| Blocks written for each one appended: journal + moved + zeroed | 1.26 + 0.53 + 0.13 | 1.27 + 0.48 + 0 |
| CPU | 26.4% | 26.5% |
| Disk for 1,853 MiB of live data | 3,312 MiB | at most 2,501 MiB |
| Restart | 159 ms | 200 ms |

With `--sparse-extents 1000000`, which stands for 1 TiB, three runs each:

| | Write once | Write back |
| --- | --- | --- |
| Memory | 96, 95, 96 MiB | 95, 97, 99 MiB |
| Restart | 490, 424, 533 ms | 343, 379, 409 ms |
| Time to fill | 23, 20, 24 s | 50, 39, 35 s |

## Tests

Before its rebase onto `0b2f9fd`, the variant passed the store's model test with crashes, 2,000 seeds
of the simulator, and a heavier `smoke.toml` on tmpfs in which nearly all data went home. It failed 5
of the store's 26 tests. Two wait for freed space to be given back, two fill a small disk (it overran
the capacity, and ran low), and one expects more segments to have been cleaned.

## The choice, and a wrong guess

Writing once served about 38% more of the drain (medians), and broke no promise. Write-back needs
less disk. Memory, CPU and restart time are about level.

We had guessed that write-back would copy nearly every block, and lose on bytes. It does not: the
journal absorbs half of them, and it writes slightly *fewer* blocks than the cleaner does. Our
explanation, which we have not profiled, is the number of operations. The cleaner writes 32 or more
survivors at once, while write-back makes one small write for each run, often into a hole.
