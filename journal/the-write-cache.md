# The disk's write cache, and whether a cleaner can stay inside it

**Problem.** With [the ring](young-segments.md) the drain's write p99 was still seconds in two runs of
three, and all of that came from the disk's slow spells. We had a vague model of those. This entry
sharpens it, and asks whether any layout avoids them. All figures are single runs on the benchmark
machine, unless they say simulated. The programs were throwaways. **Its conclusion was wrong:** see
[priming.md](priming.md).

## What brings a spell on

One thread, direct writes of 256 KiB to 4 MiB, and no Baton:

| Trial | Result |
| --- | --- |
| New space, as fast as it goes | 3 GB/s for **13 GB** (12.9 or 13.0, five times out of five), and then 340 MiB/s |
| New space at only 500 MiB/s | The same wall, after 25 s. So nothing drains meanwhile |
| At the wall, discard 4 GB | Exactly 4.1 GB more go at full speed |
| 40 GB, discarding all but the last 2 | No wall at all, at 2.4 GB/s |
| At the wall, new space at 250 MiB/s | A write of 256 KiB takes 0.75 ms, where it took 0.2 |
| Waiting | The spell ends abruptly, 4 to 30 s later, and there is room for 13 GB again |

So the device takes **13 GB of distinct blocks between two write-backs**, which come 35 to 45 s apart.
Past that, new space costs 3 ms a MiB. That is inferred from outside, and is not the whole story: in
some spells, space that was written 15 s earlier was slow too.

The drain's fill is 16 GB, so it always meets the wall. Whether its spell is over before the timed part
depends on when the next write-back comes, which nothing in the machine can see.

## Can the load fit?

The drain overwrites 6.9 GB of distinct blocks in 35 s, counting all three copies. That is the least that
any layout can touch. We simulated its writes under about thirty cleaning policies:

| Policy (simulated) | Touched in 35 s, GB | Moved, MiB/s |
| --- | --- | --- |
| A ring of 16 segments a shard | 13.1 | 262 |
| A ring of 24; of 40 | 13.1; 14.4 | 215; 156 |
| A ring of 6 | 13.9 | 354 |
| Recent cold segments are cleaned too, once 30% dead | 12.4 | 561 |
| Large writes in a journal of their own | 12.9 | 247 |
| Survivors sorted by how hot their extent is, and the hot ones cleaned again | 11.4 | 322 |
| The same, by how long the block's predecessor lived | 11.4 | 352 |

Over 45 s the best is 13.5. Garbage that is spread thinly can only be got at by copying, and the device
has no time left for more copying. **A wrong guess:** discards looked like the answer.
But discarding a dirty segment saves no more than writing it again, which the ring does already.

So on one such disk, three copies of this load meet the wall in most periods, whatever the cleaner does.
None of these policies was built.


## A larger ring, and one that shrinks

If the wall can't be avoided, it might be made gentler. A larger ring leaves fewer survivors, and those
are all that needs new space. It is also a reserve: in a spell it can shrink, and give its segments to the
survivors. We built that (4bdd8d7), and ran the drain with several sizes. Each figure is one run's write p99.

| Ring, in segments a shard | As the file is | After a rest of 25 s between the fill and the load |
| --- | --- | --- |
| 8 | 1.6, 10.3, 15.3, 20.3 s | |
| 11 | 0.68, 2.7, 12.0, 20.5 s | |
| **16, as it was** | 9.7, 15, 37, 37, 321 ms; 6.7, 6.9, 13.9 s | 1.2, 2.1 s |
| 26 | 133 ms; 3.0, 3.6, 5.7, 7.4, 9.0, 13.5 s | 165 ms |
| 28, shrinking | 61, 116 ms; 10.5, 12.1, 12.2, 17.6 s | |
| 38 | | 124 ms |
| 38, shrinking | 0.9, 10.1, 19.8 s | 70, 97 ms |

Only some of these were taken in turns: six runs each of 16, 26 and 28, and four each of 8 and 11. A few
of the others had a second setting changed, such as the depth of the cleaner's reads.

A large ring does ride out a spell in mid-run, at about a tenth of the cost. But its first lap is all new
space, and comes just after the fill. A spell during that lap costs ten seconds. Shrinking could not be told
from not shrinking. So the ring stays at 16, and the change was taken out again. With results that span
three powers of ten, even six runs are weak evidence.

**What would help** is outside Baton: a disk for each node, as in any real cluster. Then each takes a sixth
of this load.

## Also tried

- **The C library's allocator,** since a tenth of a shard's time is in mimalloc, mostly cache misses: 386 s of
  the nodes' CPU, against 379 to 393. **Huge pages for agents:** no difference that we could see.
- **Commits by a thread of their own,** and shards at the usual priority, in case the kernel's completion
  work waits behind a shard for its CPU. The machine was held up so badly that the eight runs show nothing.

The profile is flat. The kernel has 45% of a shard's time, half of it in sending, and no function of ours
has over 5%. Most of the cost is that of waking with cold caches, some 5,500 times a second.
