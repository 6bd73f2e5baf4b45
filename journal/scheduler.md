# One scheduler

**Status:** current. With [health](health.md), it replaces [a rule for each symptom](overload-rules.md).

## Problem

Each symptom of overload had a rule of its own: windows, lanes, pauses for bulk writers, a host's urging, four kinds of
congested follower, and five paces for repair. Cases fell between them. A window closed when answers were late, so distance
closed it too. A rebuild ran at 32 MiB/s a shard under any load at all.

## Options

All figures are from the simulator, one run each.

**Who grants credit.** A receiver could share out its own drive exactly. But it knows nothing of the link, of the other shards on
its drive or of the hosts, and every sender would need a message from it. A sender sees all of those in its acknowledgements. So the
sender measures, and the receiver grants credit only by acknowledging.

**How the base round trip rises.** Credit is bandwidth times delay, so a queue that is taken for distance grows.

| | Disks offered 5 times their bandwidth: longest wait | The base that senders came to believe, of 7 ms |
| --- | --- | --- |
| Drain the path now and then, as BBR does | 5.4 s | Up to 237 ms: senders did not drain together, and the one that overestimated never drained again |
| The shortest of the last 5 s | 3.5 s | Over 200 ms within 20 s, on the busier disks of another scenario |
| **Only when holding back has shortened no round trip, and most are near the shortest** | 3.0 to 3.8 s | |

Those two were trials within one sitting, and were not committed.

**The order of the queue.** Equal bytes starve large writes, since a VM queues 32 requests of any size. Equal turns let twenty logs
take a disk that is just too slow from everyone. A deadline gives each where it is needed, and has no virtual clock to keep.

## Decision

- **Credit** is what a path has lately delivered, times twice its base round trip plus the request's *patience*. That is the queue that
  it may cause: 2 to 20 ms for background work, 50 ms when it is due, and up to 150 ms as it waits. Each waiting volume adds a quarter of its next write, and 4 KiB, so that
  senders share a bottleneck by volume.
- **The queue** serves writes as they are due. A small one is due at once, and a large one 200 ms after its volume's last. Each request
  says how long its VM has had a backlog, and after 2 s large writes are due sixteen times as often. That replaces `Urge`.
- **Third copies and repair** get what is left, and a sixteenth each. They back off from a queue that they keep meeting.
- **A follower is outside the quorum** if the rest are four times quicker and could carry more. The target's own drive is judged in the same way.
- **A fetch waits at its source,** and its patch is acknowledged once flushed. So one credit covers the source's drive, the link and the new drive.

| Simulated | Before | After |
| --- | --- | --- |
| Small writes beside logs, on disks that are just too slow: p50, p99; large writes done | 19, 65 ms; 409 | 23, 41 ms; 478 |
| A flood's neighbours: p99 against the calm; the flood's writes | 1.0 times; 290 | 1.2 times; 341 |
| The longest wait in a VM's queue, over four placements: all disks too slow | 5.1 to 7.1 s | 3.6 to 6.7 s |
| The same, with a node lost and another's link too small | 4.8 to 6.0 s | 4.4 to 4.9 s |
| The longest wait on disks offered five times their bandwidth | 2.0 s | **3.3 s** |
| The same, on a link that every majority needs | 2.4 s | **3.8 s** |
| 32 MiB in one write, with flushes of 200 ms | 7.4 s | 6.4 s |
| 4 KiB among nodes 20 ms apart, at depths 1 to 128: the median | | 20.8 to 21.4 ms |

On real processes, on a machine that was busy with other work:

| | Before | After |
| --- | --- | --- |
| A rebuild beside 100 writes a second, three runs; `dd` copied a file at 1,000 to 1,300 MiB/s | 32 MiB/s a shard | 559, 1,314 and 1,616 MiB/s |
| `neighbours/rebuild.toml`: write p99, against `calm.toml`; one pair | | 9.2 against 5.0 ms |
| The independent check's `narrow-targets-link`: the longest stall | 13.6 s | 3.2 s |
| One volume at full speed, in five patterns, side by side | | Within 12% either way |

## What went wrong

- **The peak delivery rate** filled an empty path quickly, but group commit acknowledges in bursts, and the peak was several times the truth.
  A flood's neighbours had 2.6 times their calm p99. There is now only an average.
- **One short round trip is no sign of room.** Where all links were too small, round trips went from 6 to 800 ms, followers fell outside the
  quorum by chance, and 38 needed snapshots. The rest must now have no queue either.
- **Polite senders hid a narrow link from [health](../crates/core/src/health/mod.rs).** With third copies backing off, heartbeats found it clear, and
  its targets stayed behind the hosts' own data. A heartbeat now tells of the queue that its sender's writes keep meeting.
- **Backing off at the first late answer** would have withheld third copies for a second after each hiccup. It now takes two, sent one after the other.

- **Repair starved on drives that had all become slow,** and a test on real processes failed. To the senders it looked like a queue that never ended,
  and the round trips were too uneven to be taken for a new base. Repair now goes once in each back-off whatever writes meet.
- **A due write's wait was taken for distance,** though its patience was still growing. A VM's longest wait varied from 5 to 9 s with the placement.
- **A lost fetch was waited for four times as long as before,** and three seeds of 7,000 found a volume reported unreadable too late.
- **Repair earned its share only from writes,** so a path that was full of third copies gave it nothing. It now earns from both.
- **A returning node could chase the log for ever,** on drives with little to spare. Its repair made a queue, third copies backed off from it and fell
  behind the log, and each snapshot left more to repair: 206 in 26 s, with no gain. A well follower that is being repaired now returns to the
  quorum whatever the back-off. That took 85 snapshots, of which 60 are the first.
- **A rebuild on slow drives crawled at 2 to 6 MiB/s.** A returning node's path kept the base of its last run, and a patch's own reads passed for a queue.
  The base is now measured afresh after a restart, and a patch is allowed another round trip. With every operation 20 ms late, 32 MiB took 2 s in place of 5.
- **Disks burst into a link that was already full.** Four requests from each disk keep a queue there that no holding back shortens, so the base rose to its
  ceiling. Round trips of 800 ms then passed for a clear path. A small change of timing elsewhere took the longest wait on a link that every majority needs
  from 3.8 to 5.4 s. A base at its ceiling now allows no burst: over six seeds, 2.8 to 4.6 s in place of 2.8 to 5.4. Also never raising the base from round trips
  over the ceiling gave 3.1 to 4.0 s. That was not kept, since drives that become that slow may need the rise, and it was not tried on them.

Still so:

- Reads on a node, write-back and the scrub don't pass through the queue. The store paces the last two by its own backlog, and credit sees them as delay.
- A host's disks each have their own credit, so its connection to a shard is not shared by a queue.
- If drives become slow during a rebuild, it crawls until the base has risen. Where CPUs are short too, that may take long.
- A base of over 400 ms is not believed, and a volume has at most 4 MiB in flight, unless [its drives say that they are late](bugs/T6-long-writes-on-slow-drives.md).
- A path that is first used behind another's queue takes that for its base, until it sees a shorter round trip.
