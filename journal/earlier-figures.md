# Figures up to release 0.1.0

**Status:** replaced by [today's figures](../docs/PERFORMANCE.md). This was that guide, and each figure names its own commit. "Now" means the build that was measured.
The runs on separate machines, with sick nodes and with ten times the members have not been repeated.

## The main job

`drain.toml` is 60 hosts, 1,500 VMs and 20,000 IOPS on six nodes, while a third of the hosts are drained. All of it runs on one machine of 32 virtual cores.
These are three runs of b8ce54a on a quiet machine, in order, with the worst in bold. No run had a violation.

| | On disk | In memory |
| --- | --- | --- |
| The drain's write p99, ms | **942**, 63, 6.3 | **3.75**, 3.52, 3.46 |
| Its IOPS for each busy core | 2,113, **2,038**, 2,075 | **1,983**, 2,021, 2,030 |
| Longest stall when a node is killed (`node-crash.toml`), ms | | **40**, 36, 33 |
| The same when a rack goes silent, with no controller (`rack-silent.toml`) | | 271, 269, **273** |

**The other figures in this document are from before the [fixes of bugs](README.md#bugs),** which [cost about a tenth](what-the-fixes-cost.md) of the IOPS for each busy core.
They have not been measured again. Below, "now" and "the present" mean the build that was measured.

### Before those fixes

Each row has three runs in turns, in order. The runs on disk are of 8ddcbb6, on a machine that did nothing else. Those in memory are of d0f959b, beside another test
that took a few cores. No run had a violation.

| The drain | 571e0bb | 8ddcbb6 or d0f959b | Medians' ratio |
| --- | --- | --- | --- |
| Write p99 on disk, ms | 9.8, 6.6, 77 | 5.2, 5.5, 5.7 | 0.56 |
| The same over 180 s, after a rest of 45 s | 7,479, 1,423, 171 | 112, 160, 207 | 0.11 |
| Write p99 in memory, ms | 1.89, 1.72, 1.82 | 1.58, 1.49, 1.62 | 0.87 |
| IOPS for each busy core, on disk | 2,305, 2,341, 2,428 | 2,255, 2,239, 2,246 | 0.96 |
| The same over 180 s | 2,427, 2,278, 2,458 | 2,172, 2,172, 2,121 | 0.89 |
| The same in memory, over 60 s | 2,646, 2,698, 2,672 | 2,766, 2,909, 2,705 | 1.04 |

**The figure on disk depends on the disk's mood.** On another machine of the same kind, a slightly earlier build had 6.6, 1,922, 11 and 3,344 ms, against 5.9 to 10 for 571e0bb.
[The store](#the-store) says why.

| Longest stall, one run each, at d0f959b | |
| --- | --- |
| A node is killed (`node-crash.toml`): in memory; on disk | 26 ms; 27 ms |
| A rack goes silent, with no controller (`rack-silent.toml`), in memory | 267 ms |
| A node is sick (`sick-nodes.toml`), in memory: 5% of loss; 200 ms away; 20 Mbit/s; 30% of loss; a slow disk | 0.39; 2.4; 0.74; **5.1**; 0.04 s |

## The store

The store is new, and only the section above, this one, [Snapshots](#snapshots), [Sick nodes](#sick-nodes), [Against Ceph](#against-ceph), [CPU](#cpu) and the runs [on one machine](#on-one-machine) and [on separate ones](#on-separate-machines) measure it. **Every other figure here is from the store before it,** a pure log.
[The journal](log-with-homes.md) has the runs.

| | The pure log | Now | Goal | |
| --- | --- | --- | --- | --- |
| **Device bytes written / read for each byte stored** | | | | |
| Filling by 1 MiB writes, on disk | 2.2 to 2.4 | 1.12 | 1.25 | met |
| `workloads/store/uniform.toml`, in memory | 3.63 / 3.65 | 2.20 / 0.02 | 2.4 / 1.4 | met |
| Uniform 4 KiB, 80% full, far beyond the caches, on a counting disk | 6.8 / 15.8 | 2.57 / 1.33 | 2.8 / 1.6 | met |
| `workloads/aged.toml`, in memory | 3.31 / 3.36 | 1.48 / 0.05 | 1.9 / 1.1 | met |
| `workloads/drain.toml` in folders on disk, for 60 s | 1.88 / 1.44 | 1.51 / 0.01, and 0.15 put off | 1.4 in all | **missed** |
| The same on [emulated block devices](adopted-segments.md), for 180 s | | 1.23 / 0.10, and 0.07 put off | 1.4 in all | met |
| **On one virtual disk that all nodes share** | | | | |
| Sequential reads after ageing and a rest, against new | 32% | 103% (1,741 and 1,698 MiB/s) | 70% | met |
| The drain's write p99, three runs in turns, ms | 6.6, 9.8, 77 | 5.2, 5.5, 5.7 | No worse | met |
| The same on another machine, before the zeroing was spread out | 5.9, 6.0, 6.7, 10 | 6.6, 11, 1,922, 3,344 | No worse | **missed** |
| The same over 180 s, after a rest of 45 s | 171, 1,423, 7,479 | 112, 160, 207 | Half | met |
| The same over 180 s, on a file system that was probably nearly full | 13 s, and ENOSPC | 121 s, and stalls that break P4 | Half | **missed** |
| One volume streaming 1 MiB writes, against a third of the bare disk | | 87% (454 and 521 MiB/s) | 80% | met, over 3 s |

Each figure is one run unless it says otherwise. The two in memory are from a busy machine, where more writes share a commit: they have been as high as 2.35 and 1.72.
The p99 of `aged.toml` against a young store is not known, since that disk did not get through the run in 330 s.

**On some virtual disks the drain is worse than it was.** Where six nodes share one whose write cache is smaller than their 16 GB of working sets,
the disk is slow from when that cache fills until its host writes it back. It then carries about nine tenths of the drain's load, and a backlog forms.
[The cold log](cold-log.md) has the runs and the reasons.

## Snapshots

Measured at 713ebda, in memory unless it says otherwise. **The machine had three to five times as much work as cores,** so every time is long, and a p99 is
mostly the wait for a core. Pairs ran in turns. The smaller workloads have a third of the VMs and of the load, on three nodes, for 15 to 18 s.

| | Measured | Goal | |
| --- | --- | --- | --- |
| A call's p50, for 1 disk of 16 TiB, 3 of 500 GiB and 32 of 16 TiB; 100 calls each | 4.2, 7.8 and 15 ms. On disk 12, 17 and 20 | 20 ms | met, just |
| Their p99 | 21, 51 and 48 ms. On disk 24, 44 and 44 | 20 ms | **missed** |
| `workloads/backups.toml`, one run | No violation. Write p99 10.7 ms. A call's p50 10.9 ms, and p99 30 | | |
| A smaller one's write p99, with snapshots and without | 12.2, 12.0, 10.7 ms against 11.8, 12.4, 10.0. The nodes use 2 to 4% more CPU | 1.25 × | met |
| 4 KiB reads under 64 snapshots, against none: p50 at depth 1 | 0.95, 1.04, 1.01 × | 1.25 × | met |
| The same at depth 32 | 1.08, 1.14, 1.13 × | 1.25 × | met |
| 1 MiB reads there | 1.31, 1.70, 1.39 × | 1.25 × | **missed** |
| A smaller drain with no snapshots, at 4f48796 and then at b50d6cd: IOPS per busy core | 1,842, 1,863, 1,836, and then 1,846, 1,868, 1,882 | The same | met |
| Its write p99 | 33, 52, 44 ms, and then 49, 57, 56 | The same | **not shown** |
| 1,000 clones of 64 MiB of data, on six nodes (`compare/clones.py`, with [shared images](shared-bases.md)) | Created in 1.0 to 3.1 s, and full after 2.2 to 4.9 | 10 s | met |
| The room of 100 of them, against full copies | 2.0% | 5% | met |
| A bystander's write p99 while the thousand read, all on eight cores | 1.2 × at 0.5 GiB/s, and 18 to 41 × with no limit | 2 × | **missed** |

The volume that is read has 128 MiB, and 256 scattered writes after each snapshot. So two blocks in five lie in a layer above the first, and a long read takes
an operation for each. The call has since gained one more commit, which puts the snapshot's name in its volumes' logs.

## Before it

**The first goal, a write p99 of about 2 ms in the drain, is missed.** It is 5 to 10 ms in most runs on our development machine, and 17 ms
over three minutes. **In that disk's slowest spells it has been 1.5 s.** The baseline's is 6 s or more.

On one machine the drain sends three copies of everything to one virtual disk, which is then nearly always busy. The time goes in
that disk's queue and in six wake-ups in a row: [a program that only commits](the-tail.md) does not get below 2 ms here.
[The profile](cleaner.md) is flat.

Every figure is measured unless it says simulated or extrapolated, and names its commit. The machines
were virtual, with 32 cores and one disk. *Held up* is how long their CPUs waited for the physical ones,
added together. It changes by the minute, and matters more than anything else.

## The drain

```sh
fio --directory=DIR compare/bare-flush.fio
baton bench workloads/drain.toml --dir DIR --json drain.json --html drain.html    # needs 45 GB
```

Three commits ran in turns, once with each of the seeds 1, 2 and 3. f89d195 has the present cleaner. 617b836 had
[one that stops](cleaner.md) while flushes are long, which has been taken out again. Its third run was held up for 36 s, the baseline's second for 19, and the rest for 2 at most.

| | Baseline (e54a8c8) | **f89d195** | 617b836 | Goal |
| --- | --- | --- | --- | --- |
| Bare disk's p99, ms | 1.2, 1.3, 0.7 | 1.1, 0.9, 1.3 | 1.5, 0.7, 1.0 | |
| **Write p99, ms** | 10,437, 6,160, 23,167 | **5.4, 9.5, 1,522** | 8.7, 11.8, 13.5 | 2.5 × bare: **missed** |
| Write p50, ms | 19, 7.8, 88 | 1.7, 3.4, 10.1 | 2.9, 3.2, 4.8 | |
| Write p99.9, ms | 12,403, 7,971, 24,658 | 7.7, 12.4, 2,046 | 11.3, 15.3, 19.8 | |
| The worst class's p99, ms | 11,158, 6,881, 23,790 | 6.8, 11.1, 2,699 | 10.1, 13.2, 15.3 | |
| Handoff p99, ms | 260, 298, 516 | 8.8, 16.2, 184 | 14.1, 19.3, 21.0 | 2 × the write p99: met |
| Share of the load served, % | 96.1, 97.4, 91.1 | 100, 100, 99.5 | 100, 100, 100 | 99%: met |
| IOPS per busy core | 2,396, 2,269, 2,284 | 2,661, 2,485, 2,165 | 2,380, 2,439, 2,173 | |
| Violations; errors | None | None | None | |

The disk's speed drifts by about two to one, over minutes, and the bare job doesn't show that. At its slowest the disk carries a little less than the drain needs.
Once the cleaner is as far behind as it may be, the logs are paused, and they are enough to make the p99. An earlier three runs of this cleaner, at 5cb0f31,
had 9.8, 8.3 and 9.7 ms, in turns with 5.2, 269 and 202 for 137f610.

![Write p99 in each second. The baseline is above a second for much of each run. f89d195 stays near 10 ms or below, except for the last half of one run](plots/drain.svg)

**Some work is put off, and some is paid for in advance.** The cleaner may fall about ten seconds behind, and the fill writes over twice its data.
A run of 180 s with another seed, which outlasts both, had a p50 of 5.2 ms, a **p99 of 17.1** and a p99.9 of 24.7 (b537c0b, with a few builds beside it).

**It has not run on a disk whose write cache fills up,** as some of our machines' do after 13 GB. There an earlier trial build had 18.6, 7.0 and 12.4 ms.
On an emulation of such a disk, the cleaner that makes way did better than that build's.

### On machines short of CPU

These runs in turns are of earlier commits. Both machines were badly held up, for 330 to 1,000 s a run.

| Write p99, three runs each | Baseline (e54a8c8) | Later | IOPS per busy core |
| --- | --- | --- | --- |
| An otherwise idle machine, and 374055e | 43.7, 24.2, 39.2 s | 1.5, 9.2, 0.84 s | 2,585 to 2,965, and 2,359 to 2,432: **a tenth worse** |
| With the independent check beside it, and 137f610 | 13.0, 20.8, 26.3 s | 203, 66, 658 ms | 2,136 to 2,177, and 2,106 to 2,247 |

On the first the baseline served 77 to 97% of the load, with violations and errors in each run, and 374055e served all of it with none.
On a machine that was not held up, the baseline had 17.5, 14.9 and 18.1 s. A backlog is served in large batches, so IOPS per core flatter whichever run has one.

At other loads (`--load`), with `rest_s = 20`, 1d8eac1 had a write p99 of 3.6 ms at 5,000 IOPS and 3.7 ms at 10,000,
in one run each. So the most that we have shown within 5 ms is 10,000 IOPS.

## Faults and neighbours

`baton bench workloads/FILE.toml`, one run for each figure. The first three files have the drain's load. None of their runs had a violation.
[Sick nodes](#sick-nodes) has later figures for the first two, in memory.

| File | Measured | Goal | |
| --- | --- | --- | --- |
| `node-crash` (f89d195) | Longest stall 39, 27 and 39 ms; write p99 13.3, 5.8 and 12.6 ms. It was 26 at 617b836, and 32 at affe498 | 250 ms | met |
| The same, held up for 180 to 425 s | 3.2, 3.6, 2.6 and 3.6 s, all in the logs, which pause when the disk is overrun | | **missed** |
| `rack-silent` (f7dcf90) | Longest stall 416 and 460 ms; write p99 12.5 and 17.7 ms. With the same cleaner, f89d195 had 546 and **1,191 ms**, and 5cb0f31 465, 383 and 420 | 1 s | met in six runs of seven |
| `pileup` (affe498) | Write p99 in its worst second was 17.9 ms, against 31 over the run. At 617b836 it came as the disk slowed, and had 2.1 s against 1.0 | 3 × the drain's | met in one run of two |
| `neighbours/calm` (2db1bf0) | Write p99 2.3 ms, at 8,000 IOPS | | |
| `neighbours/slow-disk` (137f610) | 2.0 ms. Reads wait for it for 2 s (1d8eac1), and for under 3 s if it is [capped or hung](overload-rules.md) (affe498) | 2 ×; 5 s | met |
| `neighbours/rebuild` (2db1bf0) | 10.7 ms over the run: 22 in the second of the kill, 7.5 in the next, and then 4.1 at most. The first comes with the benchmark erasing that node's files on the shared disk, and not with a kill that keeps them | 2 × | **missed** |
| `neighbours/flood` (137f610) | The others' 3.2 ms. At 3f9e49f it was 33.5 on a machine held up for 91 s | 2 × | met when quiet |
| `restart` (1d8eac1): each node drained and restarted in turn | Longest stall 21 ms | 100 ms | met |

## Sick nodes

Measured on the new store, with a release build of d4de598 less one change to how a repaired follower rejoins the quorum. The data was in memory,
migrations were running, and there is one run for each figure. **The machine was badly overloaded,** at a load average of 100 to 190 on 32 cores. No run had a violation.

Each row is a file of `workloads/sick/`. Before the faults their write p99 was 18 to 34 ms. No volume changed its target more than once.

| The busiest node | Longest wait, s | At 571e0bb | Write p99 from 5 s on, ms | Its targets |
| --- | --- | --- | --- | --- |
| Loses 5% of packets | 0.37 | 0.65 | **141** | **Stayed** |
| Loses 10%; 30%; more and more | 0.23; 0.61; 0.31 | 0.8; 3 | 23; 25; 28 | Left |
| Is 20 ms further away | 0.16 | 0.17 | **63** | **Stayed** |
| Is 200; 350; 500 ms further away | 1.47; 0.91; 0.35 | 6.9; 11.5; 0.44 | 26; 25; 26 | Left |
| Creeps from 200 to 600 ms | 1.24 | 20 | 26 | Left |
| Is 200 ms away for 2 s in every 4 | 1.36 | | | Left once |
| Has a link of 10 Mbit/s; one that narrows | 1.06; 0.86 | 6 to 10 | 26; 23 | Left |
| Has a drive capped at 30 IOPS; one that slows | 0.85; 0.13 | 2 | 30; 32 | Left |
| Is slow only to read; more and more | 0.28; 0.09 | | 25; 26 | Left |
| Is starved of CPU; more and more | 0.22; 0.09 | | 33; 29 | Left |

A fault that creeps is timed from 5 s after its last step. The two mildest faults are not four times what the peers themselves suffered on that machine.
On a quiet one, at d0f959b, the targets left in all of three seeds each. The longest wait was 0.21 s, and from 2 s on the write p99 was its calm 1.1 ms.

| Everyone's problem | Longest wait, s | Target changes |
| --- | --- | --- |
| `everyone-loss`, `-lag`, `-slow-disk`, `-far` | 0.29, 0.18, 0.12, 5.0 | None |
| `host-loss-2`, `host-loss-10` | 0.05, 0.28 | None |
| `storm`, whose glitch lasts 3 s | 3.9 | None |
| Simulated: 10% of loss everywhere for 8 s, under 240 seeds | | None in 239. Three volumes moved in the other, with no node condemned |

| File | Measured | At 571e0bb | Aim | |
| --- | --- | --- | --- | --- |
| `node-crash` | Longest stall 27 ms at the kill, and 41 in the whole run | 19 ms | 50 ms | met |
| `rack-silent` | Longest stall 290 ms; 303 at half the load, with an earlier build | 424 ms | 300 ms | met, barely |
| `sick-nodes` | 0.43, 1.9, 2.5, 2.2 and 0.05 s for its five faults | | 1.5 s | **missed** |
| | Each second's write p99 was 8 to 13 ms from 3 s into each fault, against a calm 8.4 | | 2 × | met |
| `pileup` | The worst second's write p99 was 12 ms, against 10.4 over the run | 75 ms | 3 × | met |
| `neighbours/rebuild` | Write p99 10.3 ms, against 11.5 for `neighbours/calm` | 5 ×, on disk | 2 × | met |

A calm p99 of 8 to 11 ms flatters those three ratios.

**With that file's larger fleet, 30% of loss can pass the 3 s allowed.** On a quiet machine it stalled for 5.1 s, and for 0.8, 1.8, 2.0 and 2.2 s in four runs of that fault alone.
In the worst run most targets left only after 4 s. [The journal](health.md#what-went-wrong) has the likely cause.

**A lost node is rebuilt by all of its rack at once.** It held 48 replicas of 16 MiB, in one of three racks, and each drive was capped at 100 operations a second.

| Nodes | Receiving at once | Sending at once | Time |
| --- | --- | --- | --- |
| 6 | 1 | 4 | 16 s |
| 12 | 3 | 8 | 13 s |
| 24 | 6 | 10 | 8 s |

## Against Ceph

The jobs of `make compare`, for 30 s each after 30 s of ageing: three nodes of two cores, eight volumes of 256 MiB, and fio through NBD for both.
The build had the changes of 20b2563, and not yet the cold log.

**This is one round, on a machine that was busy with builds** (load average 110 to 150 on 32 cores). Both systems were far slower than on a quiet one, and Ceph's many threads
suffer more from that. So do not trust the first two ratios. Both were up at once, and each job ran on one and then the other. CPU is that of each system's processes and of fio.

| Job | Baton | Ceph 16 | Times better | Aim | 571e0bb, in 3 s jobs |
| --- | --- | --- | --- | --- | --- |
| 4 KiB write, depth 1, p50 µs | 889 | 11,469 | 12.9 | 6 | 5.1 |
| 4 KiB read, depth 1, p50 µs | 457 | 1,417 | 3.1 | 2.5 | 1.6 |
| 4 KiB writes, 8 × 32, IOPS | 16,165 | 2,135 | 7.6 | 6 | 5.7 |
| The same, for each busy core | 6,748 | 408 | 17 | 35: **missed** | 29 |
| 4 KiB reads, 8 × 32, IOPS | 99,101 | 45,383 | 2.2 | 2.5: **missed** | 2.0 |
| 1 MiB writes, MiB/s | 461 | 341 | 1.35 | 1.2 | 0.8 |

Volumes this small fit in Ceph's cache, and Baton serves the blocks that were written lately from its log's cache. So the reads say little of either system's drives.

## CPU

**The aim of twice the IOPS for each busy core is missed.** The journal has today's drain and peak, [for the plain build and the package's](guided-build.md).

Both tables are from runs in turns on the same busy machine, whose own delays make the p99. The later build is 7f10063.
The drain ran in memory, with smaller working sets, and was timed for 10 s.

| The drain | 571e0bb | Later | Ratio | Aim |
| --- | --- | --- | --- | --- |
| IOPS for each busy core | 2,395, 2,512 | 2,346, 2,393 | 0.97 | 2: **missed** |
| Write p99, ms | 7.6, 7.9 | 7.1, 7.7 | 0.96 | Half: **missed** |
| At 50,000 IOPS: for each busy core | 3,620 | 3,376 | 0.93 | |
| At 50,000 IOPS: write p99, ms | 9.7 | 9.5 | | 5 ms at 100,000: **not shown** |

One volume ran on disk, through NBD, for 2 s a job on a new cluster.

| | 571e0bb | Later | Medians' ratio | Aim |
| --- | --- | --- | --- | --- |
| 4 KiB writes at depth 32, IOPS | 13,855, 14,313, 15,352 | 13,312, 9,058, 11,488 | 0.8 | 2: **missed** |
| 4 KiB reads at depth 32, IOPS | 24,785, 21,225, 23,440 | 34,051, 25,194, 21,714 | 1.1 | 2: **missed** |
| 1 MiB writes at depth 4, MiB/s | 203, 241, 236 | 464, 339, 340 | 1.4 | 2: **missed** |
| 4 KiB read at depth 1, p50 µs | 281, 301, 313 | 293, 237, 247 | 0.8 | |
| 4 KiB write at depth 1, p50 µs | 578, 758, 709 | 1,020, 979, 905 | 1.4: **worse** | |

On a quiet machine, at d0f959b, with two jobs of 8 s each: a read at depth 1 took 129 and 136 µs against 305 and 313, and a write 651 and 635 against 481 and 561. Writes at
depth 32 ran at 0.81 and 0.91 times, for twice the nodes' CPU, since [shards now spin](wake-ups.md#spinning). The drain at 60,000 IOPS had a write p99 of 5.6 ms, in memory.
[The main job](#the-main-job) has the whole drain.

We have not found why small writes are slower. A new cluster's log is still growing into fresh space, which may be the cause.

## The trade-offs

| Question | Kept | The other side |
| --- | --- | --- |
| [A log with homes, or a pure log](log-with-homes.md) | Homes: on aged data it writes 1.7 bytes for each one stored, against 2.7, and reads next to nothing | 42f8fdd |
| [Flushing](flushing.md) | For each shard, at once | 97ac92f, c484783 |
| [mio, or one io_uring](one-ring.md) | mio: the ring made fewer system calls, and saved no CPU | 48a0ae9 |
| [Payloads copied, or received aligned](aligned-payloads.md) | Aligned: up to 5% less CPU for large writes | 6c9a233 |
| [Overlapping commits](overlapping-commits.md) | One in flight: several made half as many flushes again, and a longer tail | 976039b |
| [Deferred copies](deferred-copies.md) | On prompt paths the third copy waits for company: 6 to 8% less CPU than all three at once, for about 6% more latency | 102e070 |
| [Confirming reads](confirming-reads.md) | Through the target; asking from the host gained 6% at most | 297e1a5 |

## Scale

### On one machine

600 agents, 15,000 VMs and 40,000 volumes on 12 nodes, with `baton bench workloads/FILE.toml`. Measured at 48c2bf2, one run each, with the data
in memory. The machine was busy, but gave these runs priority. No run had a violation. The files in `storms/` have the same counts and load as `storm`, but no working set.

| File | Measured | On the pure log | Goal | |
| --- | --- | --- | --- | --- |
| `storm` | No target change; longest stall 3.79 s | 3.55 s | None; 4 s | met |
| | The largest node 622 MiB, and agent 22 MiB; created and attached in 18 s | 287; 19; 29 s | 1,024; 64; 120 s | met |
| `storms/hosts` | No target change; 4.09 s | | None; 4 s | the stall **missed** |
| `storms/everything`: nodes in the glitch too | No target change; 4.28 s | 4.19 s | None | met |
| `storms/node-lost` in the glitch | Its 3,335 targets changed once each, and no other; 4.16 s | 4.06 s | The same | met |
| `storms/rack-lost` in the glitch | Its 13,333 targets changed once each, and no other; 4.09 s | 4.90 s | The same | met |
| `storms/node-killed` | Longest stall 95 ms | 133 ms | 1 s | met |
| `storms/node-returns` | Volumes that need the restarted node wait 1.02 s at most | 1.8 s | 5 s | met |
| `storms/idle`, on a machine of 6 cores | 1.0% of a core for a node of 10,000 replicas | 1.1% | 5% | met |

[The journal](storm.md) tells why targets used to change, and where the stall's last second goes.
On a machine starved of CPU the storm stalls for far longer than P4 allows: 33 and 58 s in two runs at load averages of about 200 and more.

### The control plane

Three controllers on a three-member etcd, with that fleet's volumes and no I/O
(`cargo run --release -p baton-api --example control_load`; [details](catalog.md)). Measured,
one run each.

| | Measured | Goal | |
| --- | --- | --- | --- |
| Whole migrations a second, on one machine with flushes free (5a7b977) | 1,025 | 1,000 | met, barely |
| The same on separate machines, with TLS and real flushes (50dc800) | 1,632 | 1,000 | met |
| There, losing etcd's leader and a controller midway (a trial build, since dropped) | None of 15,000 failed; 1,454 a second | None | met |
| On one machine again, through gateways, four runs at load averages of 35 to 50 (480c3cf) | 2,976 and 2,903; 944 twice, when it was busiest. A debug build from before gateways did 3,195 and 1,314 | 3,000 | missed |
| What a migration costs there | 3 commits with 11 rows; 1.4 to 1.6 ms of CPU in etcd, and 0.7 in controllers, as before gateways | | |
| etcd with 400,000 volumes (dd16d2c; `catalog/scale.rs`) | A read 3.4 ms; 2,556 commits a second; a node's volumes 22 ms | | |
| No request scans the fleet (d286748; [how](catalog.md#signposts)) | With that many, a listing's first page takes 1.8 ms, and any other 3.8. As one range it would take 94 | | met |
| A pileup of 8,000 reports and 1,000 moves, on 88 nodes under 20,000 IOPS (3cf7a60; [on one disk](the-tail.md) it is worse) | Done in 3.4 s. Write p99 in its worst second was 11.8 ms, against about 10 | 10 s; 3 × | met |

`make test` checks the loss of a controller and of an etcd member, and of all of them (`it/etcd.rs`). It
also checks joining, leaving and balancing under load, on a few nodes (`it/upkeep.rs`).

### Ten times the volumes

`make scale` times each operation whose cost grows with the fleet, on twelve real nodes. It needs about 20 GB of memory. These are single runs on a busy machine.

| | 40,000 empty volumes | 400,000 |
| --- | --- | --- |
| `status` | 12 ms | 91 ms |
| A migration's calls | 20 ms | 16 ms |
| A rack is lost; returns | 1.8 s; 2.1 s | 3.6 s; 9.3 s |
| A node returns | 1.5 s | **199 s**, after a longer absence |
| A cold start | 7.6 s | 29 s |
| A node is removed | 22 s | 107 s |

[The journal](ten-times-the-volumes.md) has the rest, the ratios that miss the goal of twelve, and a year of one rack's calls (`make scale ARGS=year`).

### Ten times the members

Three real controllers on a one-member etcd, with 1,000 nodes of 16 cores and 6,000 hosts
(`cargo run --release -p baton-control --example ten_times`). Each member is a stand-in, with its own certificate and
sockets, that reports as a busy one does. They hold no volumes, so a host's return costs the catalog two empty reads.

Measured on one machine, at a load average of about 40 on 32 cores. "All up" means that every running controller shows every
member as up, and gets answers to commands from 30 nodes. The last four columns cover 10 s at rest after that, and list each controller.

| Step | All up after | Descriptors at most | Then: descriptors | MiB | Cores | etcd's cores |
| --- | --- | --- | --- | --- | --- | --- |
| All join, with an empty catalog | 10.2 s | 2551 | 2325, 2359, 2379 | 298, 286, 277 | 0.22, 0.22, 0.25 | 0.07 |
| One controller is killed | 1.3 s | 3558 | 3483, 3557 | 300, 295 | 0.32, 0.36 | 0.08 |
| It starts again | 1.5 s | 3559 | 2325, 2359, 2379 | 112, 300, 295 | 0.31, 0.32, 0.36 | 0.10 |
| Another is stopped | 2.0 s | 3522 | 3520, 3521 | 134, 295 | 0.33, 0.38 | 0.07 |
| All three are killed, and start again | 2.8 s | 2499 | 2325, 2359, 2379 | 93, 100, 102 | 0.26, 0.26, 0.30 | 0.06 |

Another run, of a slightly earlier build, took 4.4, 0.8, 2.0, 2.8 and 3.3 s, and up to 0.43 cores. Neither lasted long
enough for a machine to visit a second controller, which adds about 23 connections a second to the cluster.
Before, each controller would have needed 22,000 descriptors. Earlier builds took 48 and 62 s over the last step, or never
got through the first ([why](gateways.md#what-went-wrong)).

### Busy volumes

`workloads/hot-spot.toml`: 8 of 800 VMs make half of 8,000 IOPS, and start on 3 of 12 nodes. Measured in memory on a busy
machine, with three seeds. The first run was of a debug build. The hold-down is 30 s in place of 600, and each busy volume holds only 32 MiB.

| The busiest node's work, over the mean: at first | By 10 s, from 40 s to the end at 150 s | Replicas moved | Targets transferred | Returns | The last step | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 2.53 | 1.20 to 1.24 | 13 | 7 | 0 | At 42 s | None |
| 2.56 | 1.17 to 1.28 | 12 | 8 | 0 | At 45 s | None |
| 2.58 | 1.18 to 1.20 | 12 | 8 | 0 | At 40 s | None |

### Stored data, and ten times the fleet

| | Figure | Goal | |
| --- | --- | --- | --- |
| A node's peak memory and a restart's CPU time, with the real metadata (`cargo run --release -p baton-store --example scale`) | 197 and 253 MiB, and 0.5 and 1.0 s, for 0.25 and 0.5 TB | | |
| 100 TB ([extrapolated](one-trip.md#memory-and-restart)) | 22 GiB; 12 s on 16 cores | 32 GiB; 30 s | met, by extrapolation |
| The same, aged, with four snapshots of scattered writes on every volume | Up to 70 GiB; 36 s | 32 GiB; 30 s | missed |
| Uniform 4 KiB reads with such a node's caches, against cached ones ([one store, emulated drive](one-trip.md#speed)) | One trip; 93 to 105% of the rate, but 55 to 77% when short of CPU (medians) | 90% | missed when short of CPU |
| 100 and 1,000 nodes (simulated just before 17107ec, with `cargo run --release -p baton-sim --example scale`), through a glitch and a lost rack | For each node: 222 and 218 messages a second, 2,507 and 1,863 in the storm, 12.7 and 12.5 MiB (it was 4.8 at 00be67e) | Within 1.5 × | met |

### On separate machines

All of this is measured, on the present store and scheduler, with `baton bench --listen` and one run for each figure. A node has 6 virtual cores
and four shards, and a hypervisor has 4 cores. **Their traffic goes through a tunnel, which is the limit,** and neighbours stole up to 4 cores of a
machine. So the latencies are no guide to a real network's.

#### What a request costs

The same 48 nodes ran as sixteen clusters of 3, four of 12, and one of 48, with six agents for each node. Requests are 4 to 16 KiB, and 75% are writes.
Each point is 10 to 12 s. The build is b50d6cd with [copysets](scaling.md), which change nothing on 3 nodes and were left out there.

![Write latency and a TCP echo's, against the load on each node, for 3, 12 and 48 nodes](plots/scaling.svg)

| IOPS for each node | Nodes | CPU in nodes + agents, µs | Messages that nodes send | Packets from nodes + hypervisors | TCP echo p50 / p99, ms | Write p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 2,500 | 3 | 354 + 130 | 4.5 | 4.8 + 1.3 | 2.1 / 12 | 4.9 / 11 |
| | 12 | 366 + 132 | 4.7 | 5.0 + 1.4 | 2.3 / 12 | 5.3 / 21 |
| | 48 | 365 + 131 | 4.7 | 5.2 + 1.4 | 2.8 / 12 | 6.0 / 22 |
| 5,000 | 3 | 244 + 93 | 4.5 | 4.0 + 1.3 | 2.8 / 11 | 6.1 / 16 |
| | 12 | 239 + 96 | 4.5 | 4.1 + 1.3 | 4.3 / 17 | 9.0 / 29 |
| | 48 | 224 + 90 | 4.5 | 4.3 + 1.3 | 4.7 / 17 | 9.8 / 27 |
| 10,000 | 3 | 159 + 66 | 4.2 | 2.6 + 1.2 | 4.7 / 26 | 11 / 35 |
| | 12 | 156 + 65 | 4.1 | 2.5 + 1.1 | 9.3 / 44 | 21 / 117 |
| | 48 | 150 + 60 | 4.2 | 2.5 + 1.1 | 13 / 44 | 29 / 1,084 |

CPU, messages and packets are for each request. Write latencies are the median cluster's: at 10,000, the worst p99 was 199 ms on 3 nodes and 3.1 s on 12.
No run had a violation.

**A request's CPU on 48 nodes is 0.93 to 1.03 times that on 3,** where the goal was 1.25. A slower tunnel delivers in larger batches, which flatters
the larger clusters at the higher loads. A write's median is always about twice the echo's.

#### Storms

The fleet of `storm.toml` ran on 12 nodes of one shard, 6 or 8 hypervisors and three controllers, at b50d6cd, a build soon after, and 48c2bf2. The faults were
those of the files, caused from outside, several to a run. No run had a violation.

| Like | Longest stall in each run |
| --- | --- |
| `storm`: hosts cut off for 3 s | 3.96 s, and 4.53 with much CPU stolen |
| `storms/everything` | 3.74 and 4.33 s |
| `storms/rack-lost` | 4.18 and 4.81 s |
| `storms/node-lost` | 4.81 s |
| `storms/node-killed` | 111 ms |
| `storms/node-returns` | 1.18 s |

In the quietest run, only the lost rack's targets changed, once each. In the other two, nodes with over two cores stolen were judged sick and lost theirs too.
The pileup of 3,000 moves took 7.6 s with controllers of 8 cores. With 2 cores it ran into the next glitch, and 545 moves were given up after 25 s.

#### A hundred nodes

[`workloads/million.toml`](../workloads/million.toml) has 600 hosts, 15,100 VMs and 40,200 volumes, and drains a third of the hosts in 60 s. It ran at 48c2bf2
on 98 nodes in 10 racks, 50 hypervisors and three controllers. One node was 20 ms further away from the start, and its rack was cut off for good after 28 s.
The second run offered 70% of what the first had served. The twelve nodes had the same load each, in six racks.

| | 98 nodes, a million | 98 nodes, 565,000 | 12 nodes, 69,000 | Goal |
| --- | --- | --- | --- | --- |
| IOPS served | 804,899 | 562,232 | 69,228 | A million: **missed** |
| Wrong answers, lost writes, errors | None | None | None | None: met |
| Moves finished / failed | 5,031 / 0 | 5,031 / 0 | 606 / 0 | |
| Volumes with a request unanswered for 10 s (P4) | **23,** for up to 14.4 s | **2,** for up to 11.5 s | None | None: **missed** |
| Longest stall, the wait in the VM included | 98 s | 58 s | 0.75 s | 2 s: **missed** |
| Write p50 / p99 | 773 ms / 66 s | 42 ms / 9.0 s | 13 / 63 ms | p99 within 3 × that of 12: **missed** |
| TCP echo p50 / p99, ms | 34 / 126 | 17 / 81 | 6.1 / 29 | |
| Target changes: the lost rack's, and others | 3,695 and 1,864 | 3,622 and 791 | 406 and none | |

**Every request that broke P4 came from a hypervisor that could not carry its load.** There were two in the first run, and one of those again in the second.
Over half of their CPU was stolen, they retransmitted 4% of their packets, and a plain echo from them took 0.2 s at the median. Nearly all of the
other target changes were from nodes that were judged sick, but for one node's 458, whose cause we did not find.

[The journal](scaling.md#what-went-wrong) has the violations, and a small cluster that shows the same. Such a host now paces its disks, but **may still break P4** ([T5](../docs/KNOWN-ISSUES.md)), and this run has not been repeated.
An earlier build kept every promise at 700,000 IOPS, on 102 machines of 8 cores (00be67e, with a write p99 of 47 ms).
