# Young segments: a journal that goes round a small ring

**Status:** replaced by [a log with homes](log-with-homes.md).

**Problem.** On the benchmark machine the drain's write p99 was seconds, for every commit
([the baseline](baseline.md)). We had blamed the disk without testing it alone. All figures here are
single runs on that kind of machine (32 cores, one virtual disk), each in a fresh one.

## What the disk does by itself

fio, twelve jobs of 60 KiB durable writes, 700 MiB/s offered in all, for 30 to 50 s:

| Written over | Served, MiB/s | p99, ms |
| --- | --- | --- |
| The same 3 GB | 707 | 1.6 |
| The same 8 GB | 696 | 4.2 |
| The same 20 GB | 491: spells of 800 to 900, and spells of 260 to 330 | 6.5 |
| New space | 487, since each write takes 1.3 ms | 2.9 |

So there is no limit on the rate as such. The device has a write cache. Once 12 to 19 GB of it have
become dirty, it takes only about 430 MiB/s, for anything from 8 to 36 s. Writing again what is
still dirty costs little. `bare-flush.fio` goes round 3 GB, and never meets this. The drain does,
twice: its fill is 16 GB in 8 s, and a log that writes each block to a new place dirties 600 MiB/s.
That is our model of it; we can't see beyond the virtual machine.

## Layouts, tried without Baton

A throwaway program gave the disk the drain's replica writes (twelve threads, group commit, the same
sizes, 5,500 reads a second), straight after a fill of 16 GB. Its latency is that of one replica.

| Layout | p99 while the disk is fast, ms | While it is slow |
| --- | --- | --- |
| A log into new space, with no cleaner | 5.0 to 5.7 | 1 to 7 s |
| A log round 12 GB, and a cleaner (Baton until now) | 2.7 to 3.1, and 5 to 6 on its first lap | 2 to 3.5 s |
| Each write into a hole of its own size, and no cleaner | never kept up | 43 to 86 MiB/s; 9 s |
| A ring of 6 GB, with 250 MB/s of survivors read back and moved | 2.9 to 4.4 | 0.1 to 0.2 s; 2.8 s on its first lap |
| A ring of 1.5 GB, with 350 MB/s moved | 2.5 to 3.2 | 0.04 to 0.2 s |
| That ring and nothing else: the floor | 2.0 to 2.6 | 0.03 to 0.2 s; 1.1 s on its first lap |

**A wrong guess.** We expected filling holes to win: it needs no cleaner, and dirties least. It was by
far the worst, and the same probably sank [write-back in place](write-once-or-write-back.md). We
suspect that a small write dirties a much larger piece of the cache.

It also showed what reads cost the commits beside them. 16,000 a second of 8 KiB (130 MB/s) took the
p99 from 2.0 to 3.1 ms. 2,000 of 256 KiB, four times the bytes, took it to 2.1. A second commit in
flight gained nothing (2.3 ms either way).

## What we built

It is a policy for the cleaner that we had ([`victim.rs`](../crates/store/src/upkeep/victim.rs)), and
no change of format.

- Once replay no longer needs one of the journal's segments, it is emptied at once, and is the next
  that the journal takes. In the drain about half its blocks have died by then, some seven seconds on.
- Unless under a quarter has died. Then it stays where it is, so a fill, or random writes over a large
  volume, are still written once. The first version went by the live count, and copied a fill: blocks
  that a follower has yet to apply aren't live.
- A victim is read whole, in pieces of 256 KiB.

**It costs more than it did:** in the drain the disk takes about 850 MB/s of writes and 600 of reads,
against 600 and 40 before the old cleaner began, and 690 and 350 to 650 after. The nodes use about a
tenth more CPU. On a device with no such cache we would expect little gain from it, and more wear.

It is not enough by itself. A slow spell in mid-run cost the drain 1.3 to 2.6 s, where it had cost
7 to 11 s; but the spell after the fill, when the ring is on its first lap, still cost 3 to 22 s. Rings
of 8, 16 and 28 segments a shard could not be told apart in that noise, so it stays at the
checkpoint's interval, 16. In a slow spell commits grow to 100 ms. That starves the hot disks, which
have only 32 requests in flight, and theirs are the very writes that the ring would absorb. The answer
to that is [to have bulk writers wait instead](saturation.md).
