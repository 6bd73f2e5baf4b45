# Where the drain's time goes, and stocking room ahead

**Status:** replaced by [a log with homes](log-with-homes.md).

All figures are single runs on the 32-core development machine, unless they say otherwise. Other
tenants took 0 to 27% of its CPU time, changing by the minute, so each is given with the bare disk's
p99 from just before. Nothing here is a controlled comparison; [the baseline](baseline.md) has those.

## The first profile

The first drains (11% to 27% stolen) were saturated: write p50 29 ms, p99 1.7 s, with the bare disk
at 6.3 ms. The shards were half idle. The device was not: 505 MB/s of replica writes had become 950.

- For the first half minute the store grows to its spread, and wrote each new segment twice, zeros
  first. The zeros were meant to protect the tail.
- Then the cleaner added 24,000 small reads a second, up to 512 of them queued for each shard.

## What we changed

1. **Room is stocked as live data grows.** Whoever fills a volume pays for the room that overwrites
   will need, in large writes. It makes a first fill about twice as slow, and takes the space early.
2. **Background reads are held to 4 a shard,** more as the cleaner falls behind.
3. **The spread is 200%,** up from 160%, and falls to 130% when the device has under 8 GiB free.
4. **Nothing on the way frees blocks.** An agent saved its exports by renaming a new file, and each
   discard that followed held the shared disk for 0.5 to 0.8 ms.

After 1 to 3, a 35 s drain had p50 1.4 ms and p99 17 ms (bare disk 4.8 ms), and then p50 1.8 ms and
p99 9.6 ms (bare disk 0.8 ms, with other work on the same cores).

## A mistake in that

The store told bulk writes from small ones by the size of its commits. But commits also grow when
the disk is behind. So an overloaded disk was given zeros at the highest pace. It now goes by the
size of the writes, and a store whose stock is short cleans, which costs less than zeroing. We found
this by reading, after the drain had collapsed on the benchmark sandbox, and did not show that it was
the cause.

## What is left

A block trace of two seconds of a short drain (write p99 15 ms; about 10% stolen):

| Request | Each second | Share of the device's time | Service time, mean / p99 |
| --- | --- | --- | --- |
| Journal, cold and zero writes | 7,800 | 44% | 17 to 97 µs / 0.3 to 1.4 ms |
| Reads | 8,200 | 26% | 31 µs / 0.6 ms |
| Flushes | 2,700 | 15% | 54 µs / 0.9 ms |
| Inode writes, for the mtime | 3,000 | 10% | 34 µs / 0.7 ms |

The one device is 95% busy, and even a 4 KiB read at times takes it 0.6 ms: it is a thread of the
physical machine, and gets descheduled. A commit is two or three such requests in a row, and a write
waits for the commit in flight and then its own. The bare job has no reads, a quarter fewer bytes, and
no wait behind another commit.

Not tried: a second commit in flight once the first is late; one journal for a node's shards; reading
the cleaner's victims in physical order; a raw device, which has no inode and needs no zeros.

## At 40,000 volumes

`storm.toml` first changed 3,492 targets and broke P4 when its pileup came, on a machine short of CPU.
A profile showed work that grew with what was idle: each hiccup of a peer had a shard visit all its
10,000 replicas, and each agent visited all its disks twenty times a second. With those gone, a
smaller pileup went from p99 1.3 s and 193 target changes to 41 ms and none, though on a less busy
machine. The full storm then kept every promise, but still changed 4,006 targets while a third of
the cores were busy with other work. In a quieter run of its pileup the shards waited for a core 40%
of the time, and no target changed. So their threads now ask for a higher priority.

## Repair's pace, and a test that it broke

Repair also slows, by up to six times, while flushes are long, so that a node's return can't tip a
busy disk over. The first version did that to rebuilds too. On a loaded machine the test
`a_node_that_returns_with_an_empty_disk_can_stand_in_for_another` then failed: five seconds were no
longer enough, and the second node was lost before the first could vote. A replica that only catches
up already counts toward a majority; one that is being rebuilt doesn't, so its delay is a risk.
Rebuilds now keep their full pace, and get their first second of it at once. (So does every repair
[since](catch-up-by-version.md#under-hot-writes).)

That was half of it. With every disk 20 ms slow, two volumes of 32 were still late: the reads that
gather a patch counted as background, four at a time, and a scattered extent needs dozens. They no
longer do. The test is unchanged, and `workloads/faults/disk-empty-and-slow.toml` is a harder one.

## The end of it: write nothing ahead

Stocking was the wrong answer, and so was our first conclusion from fio, that a commit must go to
space written before. In the benchmark sandbox the disk slows to about 450 MiB/s after a burst, so
22 GB of zeros just before the load made things worse than [the baseline](baseline.md). We guessed
that the machine elides zeros, and tried random filler too. Write p50 / p99:

| Written ahead | The sandbox, 30 s drain | The development machine, whole drain, nothing stolen |
| --- | --- | --- |
| Zeros | 617 ms / 22.9 s; 656 ms / 23.8 s | 2.5 / 11.3 ms |
| Random bytes | 638 ms / 25.0 s; 427 ms / 21.7 s | |
| **Nothing** | 3.5 ms / 4.8 s | 3.7 / 8.2 ms |

Each figure is one run. Zeros do help while the store grows: the first half minute's p99 was 4 ms with
them and 7 without. But the tail is made in the second half, when the cleaner runs and every byte
counts, and there it was 11 ms against 9. With nothing written ahead a first fill writes half as much,
too, and the store is simpler. So the zeros and the stock are gone (items 2 to 4 above stay); c92396c
is the last commit that was measured with them. A much smaller stock has since [come back](priming.md).
