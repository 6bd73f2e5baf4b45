# Confirming reads: through the target, or at the host

**Status:** current.

## Problem

A read must not come from a deposed target, and no clock may be trusted to say so.

## Options

| Side | Commit |
| --- | --- |
| The target asks one follower, while it reads its disk | `54a0ffa` |
| The host asks a second replica, while the target reads | `297e1a5`, removed by `660eadb` |

Both take four messages. Through the target all four are in a row, but the middle two overlap the
disk. At the host only two are in a row.

The host sends its reads to the target, and one question for the whole batch to another replica. The
target sends the data with the ids of its fellow voters. The host takes it if the other replica is
one of those, and its epoch is no later. Refusals, repairs, resends, relayed reads and groups of more
than three voters go the old way. So does a read whose witness disagrees or is late, and the host then
tries another witness.

In turns, on a fresh 32-core machine. First fio's 4 KiB random reads through NBD, on three nodes of
two cores: 4 s at depth 1, and 3 s of 8 volumes at depth 32. CPU is the whole machine's. *Steal* is how
long its cores waited for the physical machine's during the run, all told. *Bare* is the p99 of 3 s of
`compare/bare-flush.fio`.

| Run | Steal, s | Bare, µs | Depth 1: p50, µs | p99, µs | CPU a read, µs | 8 × 32: IOPS | p99, µs | CPU a read, µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| target 1 | 78 | 1,548 | 358 | 1,351 | 378 | 86,810 | 5,931 | 54 |
| target 2 | 65 | 847 | 329 | 602 | 348 | 108,385 | 4,145 | 49 |
| target 3 | 33 | 1,122 | 342 | 585 | 348 | 96,925 | 4,423 | 55 |
| host 1 | 1 | 823 | 317 | 544 | 333 | 102,164 | 3,948 | 46 |
| host 2 | 22 | 1,269 | 321 | 552 | 345 | 94,435 | 4,554 | 50 |
| host 3 | 3 | 1,449 | 321 | 667 | 328 | 99,301 | 4,046 | 44 |

Then, in the same runs, 12 s of the drain with `--load 0.5` and about a third of the working set.

| Run | Read p50, µs | Read p99, µs | Write p50, µs | Write p99, µs | IOPS per busy core | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| target 1 | 1,576 | 12,231 | 3,457 | 18,687 | 1,786 | passed |
| target 2 | 1,549 | 8,887 | 3,463 | 13,455 | 1,697 | passed |
| target 3 | 980 | 3,925 | 2,203 | 7,263 | 1,798 | passed |
| host 1 | 5.1 s | 14.9 s | 6.2 s | 14.9 s | 1,317 | **failed** |
| host 2 | 766 | 2,827 | 1,685 | 5,547 | 1,846 | passed |
| host 3 | 784 | 2,429 | 1,709 | 4,491 | 1,806 | passed |

By bad luck each of the target's runs had more steal than any of the host's. Writes, which the variant
does not touch, improved as much as reads did: in every run that passed, the read p50 is 0.44 to 0.46
of the write p50. So the second table shows the machine, and no gain.

## Decision

The target goes on confirming its own epoch. The variant does not pay for 200 more lines, a second path that must keep the first as its fallback, and a rule of safety that moves from the replicas into every host.
It might where the network is slower than the disk, which we have not measured.

## What went wrong

Halving the hops in a row sounded like a large gain. It is at most 21 µs of 342, or 6%, and the
difference in steal may explain even that. The old way already hides its round trip behind the disk.

We do not know why one run failed, and did not keep its violations. Reads and writes stalled alike
and the nodes used a third of their usual CPU, which would fit a stalled disk. A bug in the variant is
not ruled out.
