# The drain on disk is decided by the disk's slow spells

**Status:** measured. Nothing that was tried is kept. It adds to [the cold log](cold-log.md) and [the write cache](the-write-cache.md).

## Problem

One run of the drain on disk had a write p99 of 3.6 s, beside 27 and 6.1 ms for d2047c4. We had to know whether that was a regression.

## What we found

Each row is one run of `baton bench workloads/drain.toml`, in this order, on 32 cores with little steal. None had a violation. The newer builds are f01b9670 or near it, with the trials below and [those of rebuilds](full-rebuilds.md).

| Build | Slow spells in the timed part | Write p50; p99, ms | Target changes | IOPS per busy core | Written; put off |
| --- | --- | --- | --- | --- | --- |
| Later pauses | Two, of about 4 s | 2.1; **532** | 9 | 2,637 | 1.53; 0.15 |
| d2047c4 | Two, of about 10 s | 2.8; **5,575** | 174 | 2,235 | 1.54 |
| No pauses | None | 1.9; 5.8 | 0 | 2,672 | 1.54; 0.15 |
| Later pauses, and a log of 256 MiB | The last 4 s | 1.8; 40 | 0 | 2,701 | 1.51; 0.16 |
| Later pauses | None | 2.1; 7.2 | 0 | 2,624 | 1.52; 0.15 |
| d2047c4 | None | 2.1; 6.1 | 0 | 2,136 | 1.58 |

So both have 6 to 7 ms without a spell, and either can have far more with one. That shows no regression, and six runs can't rule out a small one.

On another machine, with the pauses as they are, three runs had **1.8, 2.3 and 7.0 s.** They had 24 cores, with `large-full.toml` in memory on the rest. A fault in our script lost d2047c4's three runs between them.
That disk slowed after about 8 GB of the fill, and not 13, so half of each run was a spell. It then took 630 to 740 MiB/s. By what was caught up afterwards, that is only about 4% too little.

### What the drain dirties

We logged every operation of one shard, at its share of the load and in memory. The figures are scaled to twelve shards and 35 s, and count the span of changed bytes in each MiB. Each row is one run.

| GB | The log | Direct writes | Homes and pages | The cold log | In all | Small writes back, a second |
| --- | --- | --- | --- | --- | --- | --- |
| **As it is** | 1.9 | 3.8 | 1.1 | 7.2 | **14.0** | 3,000 |
| An extent is hot with 32 blocks in the log, not 64 | 1.9 | 3.2 | 5.0 | 4.8 | 15.0 | 11,000 |
| A log of 256 MiB | 3.6 | 3.4 | 2.9 | 5.2 | 15.2 | 5,500 |

The log already goes round the same slabs, and no hole is punched under the steady load. So there is no hot space left to recycle.

## Options

Once a path has a queue of about 12 ms, each volume's large writes go [200 ms apart](scheduler.md). They are over 4% of the drain's writes, so we suspect that this pause turns a small shortfall into seconds.
A longer queue would make commits larger, and this disk might then carry all.

| Option | Verdict |
| --- | --- |
| Later pauses: only once a path's writes have been 50 ms late for 400 ms, or a VM's large ones are that far behind (7be209e8, which the next commit removes) | On simulated disks that are just too slow, small writes' p50 and p99 were 51 and 231 ms, against limits of 30 and 120 |
| The same at 20 ms, remembered for 10 s in place of 1 | That scenario passes. Both forms fail `a_link_that_every_majority_needs_is_kept_full_of_useful_work` |
| No pauses | A bound, not a design. It met no spell, so it shows nothing |
| A log of 256 MiB | About 300 MiB more memory for each node, and hardly fewer bytes in 60 s |

## Decision

No change. No trial met a long spell, so the suspicion is untested. The next trial should make its own spell, by dirtying 13 GB just before the timed part.

**In folders, 1.4 bytes for each one stored stays missed:** 1.46 to 1.54 over 60 s, with 0.15 put off. 180 s was not run. Only [adopting segments](adopted-segments.md) gets there, and that dirties more space still.

## What went wrong

We compared runs whose outcome is set by when the disk's host writes back. The worst second of each run says more than its p99.
