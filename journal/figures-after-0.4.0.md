# The main job after the changes of flow

## Status

Current.

## Method

2835598b and d5c917a0 ran in turns on a machine of 32 cores that did nothing else, with data in memory. Each was built with a profile of its own. Cells list the runs in order. No run had a violation or an error.
The machine's host took CPU from it in some rounds: its cores waited for 19, 2 and 4 s in the old build's, and for 2, 31 and 8 s in the new one's.

| | 2835598b | d5c917a0 | Ratio of the medians |
| --- | --- | --- | --- |
| `drain`: write p99, ms | 3.74, 1.57, 1.54 | 1.53, 2.04, 1.51 | 0.98 |
| Longest stall, ms | 41, 16, 20 | 24, 40, 14 | 1.2 |
| IOPS per busy core | 2,396, 2,716, 2,738 | 2,768, 2,665, 2,741 | 1.01 |
| `peak`: write p99, ms | 8.70, 2.88, 3.07 | 4.88, 3.80, 3.37 | **1.24** |
| Longest stall, ms | 43, 41, 42 | 39, 52, 42 | 1.00 |
| IOPS per busy core | 3,190, 4,154, 3,953 | 3,814, 3,841, 3,799 | **0.96** |
| `peak-faults`: write p99, ms | 3.10, 2.76, 2.85 | 2.82, 3.08, 2.91 | 1.02 |
| Longest stall, ms | 71, 83, 71 | 68, 69, 68 | 0.96 |
| IOPS per busy core | 3,458, 3,641, 3,403 | 3,774, 3,589, 3,753 | 1.09 |
| `peak-bursts`: write p99, ms | 619, 19, 30 | 152, 77, 6.9 | 2.6 |
| Longest stall, ms | 839, 49, 107 | 296, 336, 40 | 2.8 |
| IOPS per busy core | 3,152, 4,408, 4,353 | 3,859, 4,206, 4,403 | 0.97 |
| `noisy`: write p99, ms | 8.5, 13, 2,638 | 6.0, **5,738**, 3.1 | 0.46 |
| The web VMs' p99, ms | 5.4, 4.2, 3.7 | 4.4, 3.7, 3.0 | 0.89 |
| Longest stall, ms | 44, 43, 2,996 | 41, **6,046**, 46 | 1.05 |
| IOPS per busy core | 8,173, 8,057, 8,056 | 7,317, 8,067, 7,012 | **0.91** |

The last two workloads ran later, with waits of 10, 2 and 2 s against 6, 2 and 5. `storm` was not run.

## What follows

- **The peak is worse.** All three new runs are behind both calm runs of the old build, in p99 and in CPU. That is not traced. [The shorter sleeps](needless-spins-and-sleeps.md) are the first suspect, since they were not timed at the peak.
- The bursts vary too much to rank. In `noisy` each build had one run with waits of seconds, which spared the web VMs. The new one's was twice as long, and neither was traced.
- 0.3.0 did not run here. [By the earlier ratios](release-0.4.0-figures.md), IOPS for each core are now 0.96 of its in the drain, 0.95 at the peak, and 1.02 through faults. So only the last loss is won back.

## After the chooser, the agent's helper and waits for overlapping writes

The same machine and method, three runs each in turns, with no violation or error. 2ce3e3d0 was built with 227ffba3's profile, so its changed functions had none.
In the first round the host took most of the CPU from both older builds, so those runs say nothing of them.

| | 2835598b | 227ffba3 | 2ce3e3d0 |
| --- | --- | --- | --- |
| `drain`: write p99, ms | | 182, 1.53, 1.46 | 1.81, 1.64, 1.62 |
| IOPS per busy core | | 2,005, 2,744, 2,788 | **2,559, 2,535, 2,508** |
| `peak`: write p99, ms | 10,207, 2.97, 2.82 | 15,794, 3.02, 3.06 | **7.99,** 3.28, 3.03 |
| IOPS per busy core | 3,894, 4,067, 4,186 | 3,521, 4,016, 3,983 | **3,344, 3,682, 3,817** |

Those fixes cost about 8% of the IOPS per busy core, and 10% of the drain's p99. That is not traced: the stale profile and `frontend/overlaps.rs`, which each write passes, are the first suspects.
The peak's p99 of 227ffba3 was 5% over 0.4.0's in the two sound rounds, where d5c917a0's had been 24% over.
