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

## What follows

- **The peak is worse.** All three new runs are behind both calm runs of the old build, in p99 and in CPU. That is not traced. [The shorter sleeps](needless-spins-and-sleeps.md) are the first suspect, since they were not timed at the peak.
- 0.3.0 did not run here. [By the earlier ratios](release-0.4.0-figures.md), IOPS for each core are now 0.96 of its in the drain, 0.95 at the peak, and 1.02 through faults. So only the last loss is won back.
