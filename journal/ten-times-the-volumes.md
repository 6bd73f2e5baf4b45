# Ten times the volumes, and a year of calls

**Status:** current.

## Problem

With ten times the volumes, no operation should take over twelve times as long, and no call on one VM over twice. With time, nothing should grow without bound. Neither had been measured.

## Options

Stand-ins for nodes would have hidden the nodes' own costs, and were not needed: an idle replica takes 6 KB. So `make scale` runs twelve real nodes of one shard, twelve hosts, and one controller with the embedded catalog.
At 400,000 volumes a shard has 100,000 replicas, where the target's has under a hundred. Only 600 VMs are attached, since a host saves all of its exports at each change.

Each figure is one run, in memory, of a build with no LTO and a lightly optimised controller. **The machine had three to five times as much work as cores,** so ratios of wall time are good to a factor of two.
CPU is that of all processes, in seconds. It includes their idle cost, which is 0.16 of a core at 40,000 and 0.9 at 400,000, and the polling that times the step.

| Wall time (CPU) | 40,000 | 400,000 | Ratio | From 20,000 to 200,000 |
| --- | --- | --- | --- | --- |
| Create every volume | 35 s (45) | 514 s (720) | **14.7** (15.9) | 9.7 (10.0) |
| Finalise | 0.6 s | 0.6 s | 1.1 | 0.9 |
| `status` | 12 ms | 91 ms | 7.5 | |
| The same, with a node down; a rack | 12; 13 ms | 295; 79 ms | **26**; 6.1 | 9.3; 5.4 |
| A node is lost, until all are served | | 5.5 s (11) | | 2.7 (6.5) |
| It returns, until all are healthy | 1.5 s (0.9) | 199 s (238) | **135** (277) | 1.6 (5.6) |
| A rack is lost | 1.8 s (2.4) | 3.6 s (15) | 2.0 (6.4) | 2.8 (6.2) |
| It returns | 2.1 s (2.6) | 9.3 s (50) | 4.4 (19) | 3.0 (16) |
| A cold start | 7.6 s (15) | 29 s (142) | 3.8 (9.5) | 8.4 (14) |
| A new leader's audit | 2.8 s (1.4) | 9.3 s (16) | 3.3 (12) | 2.1 (7.4) |
| Remove a running node | 22 s (20) | 107 s (283) | 5.0 (14) | **14.5** (12) |
| Rebuild a dead node | 14 s (16) | | | **13.6** (12) |
| Remove a rack | | | | 11.0 (13) |
| Rebuild the catalog | | | | 7.3 (13) |
| Drain a node | | | | **26** (27) |
| Eight calls on one VM | 2 to 20 ms | 1 to 16 ms | 0.4 to 1.3 | 0.6 to 1.9 |
| Delete two disks | 10 ms | 22 ms | **2.3** | 1.6 |

The gaps were not run, for lack of time or memory. A rebuild of the catalog took 80 s and 2.3 GiB at 200,000.

`make scale ARGS=year` made a million migrations, 219,000 snapshots of VMs, and about 7,900 clones and 14,600 deletions in 62 minutes, on three nodes. Migrations were remembered for a minute.

| Day | 15 | 60 | 120 | 180 | 255 | 270 | 365 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The controller, MiB | 143 | 209 | 268 | 238 | 225 | 220 | 202 |
| The catalog's file, MiB | 72 | 120 | 157 | 157 | 157 | 157 | 157 |
| The same, before the fix below | 72 | 252 | | | | | |
| A node, MiB | 95 | 101 | 107 | 111 | 113 | 143 | 145 |
| A host, MiB | 18 | 19 | 20 | 20 | 20 | 20 | 21 |
| A node's restart, ms of CPU | 70 | 110 | 70 | 50 | 90 | 80 | 50 |

Descriptors never changed, and a node's data stayed within 111 to 115 MiB. A volume lived for a month, and its state was not measured by itself.

## Decision

- [Small copies share a slot](small-rebuilds.md), which was by far the worst cost.
- The audit forgot 34 migrations a second, and at most 20,000 an hour. Ten times the target makes 30,000. It now forgets 2,176 a round, and 250,000 an hour.
- Each page of a shard's inventory sorted all of its ids. It now reads only its own. This was found by reading, and every run above has it.
- The audit removes 32 leftovers at a time. No step times that.
- A drain asks only the shard's targets to hand over, and a removal's progress is counted without decoding its rows. **Both came after these runs, and are not timed.**

## What is left

- **The node's return at 400,000 is not explained.** Timing `status` had kept it away for over 30 s, so it was probably being [demoted](demotion.md), and a shard begins only 250 such changes a second. The benchmark now brings it back sooner.
- A node's memory rose by 18 MiB, ever more slowly, and once by 30. It rose as fast for 45 days with caches a hundredth of the size, so it is not those.
- A deleted volume leaves a row in the catalog and a tombstone on each of its shards, for good. Replicas are erased only on that row's word.
- A drain must hear from all of the node's volumes within one call of 6 s. That worked with 50,000 replicas, and must fail at some larger number.
- After a cold start the nodes had 0 to 38,000 targets each. Only busy ones are spread again.

## What went wrong

One `status` can show a node as down beside counts from just before, which gave a loss of 0.09 s at 40,000. The benchmark now also counts the running nodes' targets.
