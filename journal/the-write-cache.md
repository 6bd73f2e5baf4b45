# The disk's write cache, and whether a cleaner can stay inside it

**Problem.** With [the ring](young-segments.md) the drain's write p99 was still seconds in two runs of
three, and all of that came from the disk's slow spells. We had a vague model of those. This entry
sharpens it, and asks whether any layout avoids them. All figures are single runs on the benchmark
machine, unless they say simulated. The programs were throwaways.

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

