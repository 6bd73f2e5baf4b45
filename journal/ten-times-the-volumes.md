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

## A second round

**The node's return had compared two different things.** At 400,000, timing `status` had kept the node away for long enough to be [demoted](demotion.md), and a shard gives back only 250 votes a second.
The benchmark now times both cases at both sizes.

| Change | Why | By itself |
| --- | --- | --- |
| `status` counts served volumes in one pass | It built a tree of them for each call. | From 51 ms at 150,000 to 9 ms at 400,000, with a hash set. A bit for each id followed: 0.8 ms at 80,000. |
| A drain's check goes on in the call's repeat | It began anew after 6 s, so a large enough node could never be drained. It resumes only while no shard has come or gone, no target has failed, and the roster is the same. | Not timed alone. Only the run at 400,000 is large enough to reach it, and no test is. |
| A rebuild writes rows in the order of their keys | A commit then changes fewer pages. | Next to nothing: 134 µs of the controller's CPU for a volume at 150,000 before, and 123 at 400,000 after. |
| Each of the leader's duties has its own task | Reads of the embedded catalog never yield, so the capacity gauge held up moves and drains while it read every volume. Found by reading. | Not timed alone. |

Again each figure is one run. The first three columns had **three times as much other work as cores,** and the last had eight cores to itself.

| Wall time | 40,000 | 400,000 | Ratio (of the controller's CPU) | From 6,000 or 8,000 to ten times that |
| --- | --- | --- | --- | --- |
| Create every volume | 41 s | 356 s | 8.8 (9.9) | 9.9, 10.9 |
| `status`; with a node down; a rack | 1.1; 4.0; 6.3 ms | 8.7; 19; 30 ms | 8.1; 4.7; 4.7 | 2.0 |
| Drain a node | 3.0 s | 15 s | 5.1 (12.2) | |
| A node is lost; it returns | 1.7; 1.8 s | 1.3; 6.7 s | 0.8; 3.6 | |
| A rack is lost; it returns | 1.9; 3.0 s | 3.4; 10 s | 1.8; 3.4 | |
| A node is away until all is demoted; it returns | 53; 25 s | 302; 282 s | 5.7; 11.4 | |
| A cold start | 7.8 s | 32 s | 4.1 | |
| A new leader's audit | 3.2 s | 36 s | 11.2 (15.8) | |
| Rebuild the catalog | 22 s | 232 s | 10.4 (10.9) | |
| Remove a running node | 15 s | 177 s | **12.1** (10.7) | 6.5 |
| Rebuild a dead node | 7.3 s | 108 s | **14.9** (12.8) | 4.8 |
| Remove a rack | 29 s | 569 s | **19.4** (13.8) | 10.3 |
| Show a volume; attach it | 1.2; 6.9 ms | 3.5; 14 ms | **3.0; 2.1** | 0.9; 0.8 |
| Seven other calls on one VM | 3 to 25 ms | 5 to 26 ms | 0.5 to 1.7 | 0.8 to 1.2 |

### The year again

The same year was run with caches a hundredth of their size. One node had jemalloc's heap profiler, and another was left as it ships.

| | Day 15 | Day 30 | Day 365 |
| --- | --- | --- | --- |
| The first node's live heap, MiB | 20 to 24 in all 78 samples | | 22 |
| The other's anonymous memory, KiB | 52,856 | 54,904 | 54,904 |
| The controller; its catalog, MiB | 157; 72 | 212; 111 | 209; 154, as since day 60 |
| A host, MiB | 26 | 26 | 29 |

**So a node leaks nothing.** It grows for the first month, which is the life of a volume here. The 45 days that seemed to clear the caches had shown mostly that.

With the usual caches, for 60 days, the live heap stayed at 32 to 35 MiB. The extra 12 were the log's cache. Anonymous memory crept from 68 to 74 MiB meanwhile, since a node [keeps its peak](node-memory.md).
That cache may hold up to 576 MiB of a shard's log while the oldest segment is still needed. It is the likely cause of the one step of 30 MiB, which did not recur.

### Tombstones stay

A deleted volume leaves a row in the catalog, and a tombstone on each of its shards. By their sizes, a year of the target fleet with every VM replaced monthly adds about 40 MB to the catalog, and 20 KB to a shard.

| Way to be rid of them | Why not |
| --- | --- |
| Drop them after some time, or once every node has been audited | A disk can come back from a backup at any time. If the catalog is then rebuilt, only another shard's tombstone says that its copy was deleted, and a confirmed deletion would be undone. |
| Keep a floor, below which all ids are deleted but for a list | It is sound, and bounded by the live volumes. But any of those may be moved to any shard, so each would list them all: more than its tombstones come to in fifty years. |
| Join neighbouring tombstones into runs | It is sound, but a shard has neighbouring ids only in the smallest clusters. It is the one to build if such a cluster deletes millions. |

## What is left

- Removals and rebuilds at 400,000. Their cost for each replica is level up to 60,000 on quiet cores, and the full size has not been run on those.
- Each second a shard visits all of its replicas, and reports all that it serves. So the nodes' CPU over a long operation grows faster than the fleet: 15 to 40 times for most steps above.
- A host gained 3 MiB in the year, in both runs. It was not profiled.
- After a cold start the nodes had 0 to 38,000 targets each. Only busy ones are spread again.

## What went wrong

One `status` can show a node as down beside counts from just before, which gave a loss of 0.09 s at 40,000. The benchmark now also counts the running nodes' targets.
