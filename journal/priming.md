# Priming, and a second lap: staying out of the disk's slow spells

**Status:** replaced by [a log with homes](log-with-homes.md).

**Problem.** The drain's write p99 was seconds in most runs, and `node-crash.toml` broke P4, all in the
[slow spells](the-write-cache.md) of the shared disk. We had concluded that no cleaner avoids them. That
entry saw the two causes, and missed that each has a cure of its own.

1. **The ring's first lap** is all new space, at 570 MB/s, and comes just after a fill that has
   overrun the device's cache. The device then takes about 340.
2. **In each later period** the ring and its survivors touch about 13 GB, which is just the cache's size.

Figures are single runs of `drain.toml` on the benchmark machines, with trial builds and no read-back,
unless they say simulated. Those machines differ: one had no spell at all, even in a fill of 36 GB.

## The first lap

We worked out the device's time for the 20 s after a fill. Even a store that wrote each distinct block
once would need all of it, so no cleaning policy can help. The lap has to be paid for beforehand.

| Way | Why not, or what happened |
| --- | --- |
| The benchmark rests after its fill | It changes the test and not the system. `rest_s` stays 0 |
| Throttle bulk writers until a spell is over | The same rest, hidden in the store |
| Survivors go back to their old places, which are still in the cache | Once the cache has been written back, it would dirty the whole working set at once |
| Bulk data goes through the ring, and is copied out at once | Three passes over every bulk byte, for ever |
| Write zeros once, when the store is made | A write-back during the fill undoes it |
| **Keep one lap of segments written ahead, paid for by bulk writes while the store grows** | Built: [`primer.rs`](../crates/store/src/upkeep/primer.rs) |

The last has a property that the others lack. Bulk data goes into the oldest primed segments, so the new
space that was touched last is always the primed lap. Whenever the cache is full, that lap is in it.

**We had tried zeros, and [thrown them out](stocking-room.md).** That stock was 22 GB, more than the cache,
and there was no ring to go round it. We drew too wide a lesson.

The ring also shrinks while flushes are long, as in 4bdd8d7, which we had been unable to tell from not
shrinking. With the first lap out of the way the difference shows.

| Ring, in segments a shard | Write p99 |
| --- | --- |
| 16, not primed (as it was; earlier runs) | 9.7 ms to 14 s; over a second in five runs of eleven |
| 38, primed | 187 and 1,474 ms |
| 38, primed and shrinking | 54 and 259 ms |
| 26, primed and shrinking | 49 and 80 ms |

The second figure for each ring of 38 is from a machine that was held up for minutes. What was left were spells
of 1 to 5 s, about 35 s apart.

## The later periods

A survivor in a hot extent will soon be overwritten. In the cold head it takes new space, and then lies
dead. Sent round the ring again, it dies there. We had simulated a separate *warm* head, and not this.

| Simulated, a ring of 24 unless noted | Touched in 38 s, GB | Moved, MiB/s |
| --- | --- | --- |
| No second lap (rings of 22 and 26) | 13.9 | 225, 206 |
| A warm head, at its best (a ring of 10) | 12.2 | 357 |
| Hot survivors go round once more | 12.6 | 274 |
| **Up to three times** | 12.0 | 322 |
| For as long as the extent is hot | 11.8 | 351 |
| The same, with half the threshold | 10.5 | 671 |

It needs no new format, since repair already puts blocks in the journal
([`heat.rs`](../crates/store/src/upkeep/heat.rs)). Without a limit, one hot block would keep its 255 cold
neighbours going round for ever, so the limit stays.

| In turns, on a machine with a cache of 13 GB | Write p99, ms | Longest stall, ms | Nodes' cores | Written, GiB |
| --- | --- | --- | --- | --- |
| Primed and shrinking (as fc6646b) | 804, 58 | 3,672, 3,178 | 6.6, 6.7 | 45, 45 |
| With the second lap | 18.6, 7.0, 12.4 | 54, 22, 520 | 6.9, 6.8, 6.7 | 48, 49, 49 |

The trial had no limit on laps, and a higher threshold. In the store's own example the two take the same new
space, and the final one moves a tenth more.

## When a rack comes back

With all that (c73dace), `rack-silent.toml` had stalls of 23.7 and 2.5 s. Both began as the rack returned.
Its four shards each fetch 32 MiB/s, all of which needs new space, and that is over a third of what the device
takes in a spell. Once commits are slow the busiest volumes starve, so less dies in the ring, and it gets worse.

A catch-up now goes eight times slower while its disk's flushes take 25 ms. [An earlier rule](catch-up-by-version.md#under-hot-writes)
of that kind began at half a millisecond, and was always on. Three runs then gave 401, 747 and 429 ms. They were on
another machine, with the same cache but a little quicker, so we have not shown that the rule is the reason.

## What it costs, and what it is fitted to

- **A first fill writes about 2.3 times its data.** Only while the store is below its spread, and only with
  no lesser write about: one small write stops it. In the drain the fill takes 30 s where it took 14. That
  itself helps the benchmark, since the device's write-back now tends to come before the load and not during it.
- Writes of 1 MiB into new volumes ran at 198 to 244 MiB/s, against 308 to 330 before (three runs each, in turns,
  on a busy machine). Overwriting, they ran at 307 and 323, against 308 and 348.
- The disk takes about 8% more writes and 15% more reads under load.
- The margin is a tenth or so. A load that overwrites more will still meet spells, and so will another disk: on our
  development machine the final code met one in each of three runs, and its p99 was 721, 35 and 1,136 ms.
- **It does nothing for a device that is short of bandwidth as such,** as on a machine starved of CPU. There the
  ring shrinks, which only adds copying, and the p99 was [0.07 to 9 s](../docs/PERFORMANCE.md#on-machines-short-of-cpu).
  Telling that case from a full cache is the next thing to try.
- On a device with no such cache, priming only spares the first lap its allocation, and the second lap only
  leaves less garbage in old segments. We would not have built either for that.

**Found by review:** a primed segment was not recorded, so a restart took it for hollow and leaked its space.
**Found in a run:** in one fill the device fell to 80 MB/s, where twelve writes of 16 MiB make each commit
wait over 2 s. Priming now stops while a flush takes half a second.

**Later:** the shrinking ring did more harm than good, and the spells on our development machine were probably its doing. See [making-way.md](making-way.md).
