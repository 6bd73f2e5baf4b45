# A full rebuild: half of the spare bandwidth, for a little over twice the p99

**Status:** measured. Nothing that was tried is kept.

## Problem

A rebuild should use half of what the drives have to spare, while the write p99 stays within twice the calm one. [It was found](every-drive.md#left) to use a third.

## Options

`workloads/store/rebuild.toml` empties one of six nodes, with four [emulated drives](emulated-drives.md) of 100 MiB/s, beside a quarter of the drain.
By the workload's figures guests take about 50 MiB/s, so the roofline is 350. The node holds 1 GiB, so a rebuild lasts about six seconds.

The figures are for its three best whole seconds in a row. Each is one run, on eight cores of a busy machine. The calm write p99 was 4.1 to 4.9 ms, and a node that stayed dead did not raise it.

| Trial | MiB/s | Write p99 in each of those seconds, ms |
| --- | --- | --- |
| As it is | 177 | 10.0, 13.0, 9.0 |
| The same again | 209 | 8.5, 7.2, 7.1 |
| A: a replica that is being rebuilt never sets its volume's pace | 185 | 11.3, 9.0, 9.5 |
| A, and B: half of the extents come from the follower | 238 | 10.8, 9.9, 7.4 |
| A, B, and C: two fetches for each volume, not eight, so that more sources work at once | 235 | 9.1, 8.9, 9.7 |
| A, B, C, and one patch at a time on each path | 194 | 10.4, 8.3, 8.7 |

## Decision

So the rate is 50 to 60% of what is spare while many volumes are left, and about 45% over the whole rebuild. The p99 is 1.8 to 2.2 times the calm one. Both are on the line, and neither is safely met.
The earlier third was on a workload that was not kept, so this is no claim of a gain.

### A second try

D sends each of a source's drives one of a patch's reads at a time. The workload was cut to 14 s, with the kill at 4. Each figure is the mean of one run's three best seconds in a row, on eight cores of a very busy machine.
The calm p99 was 3.9 to 5.2 ms, and 6.4 in the run marked †.

| Trial | MiB/s | Write p99, ms |
| --- | --- | --- |
| As it is | 241, 219, 229, 213 | 7.7, 8.6, 9.9, 14.8 |
| D | 158 | 7.2 |
| B and D | 170 | 6.1 |
| C and D | 158 | 6.6 |
| B and C | 239† | 11.6† |
| B, C and D | 207 | 5.3 |
| The same, with 12 fetches for each shard in place of 24 | 197 | 5.7 |
| B only for a replica without a vote, C only while others wait, and D (1059cd52, which 1f505249 removes) | 176, 199 | 15.2, 7.8 |

D costs bandwidth, and B and C win some back. The first runs of all three met both goals. The form that we built did not repeat that in turns with the old one, so it was not kept.
`a_shard_that_was_stopped_catches_up_near_capacity` also failed with it, which we did not trace. With B and C for every repair, volumes with one copy no longer went first.

## What went wrong

We blamed the p99 on writes that wait for credit to the busy new node. A changed nothing. Nor did less in flight.

The likely cause is at the sources. An extent is read in one go, which takes 2.5 ms on each of a node's four drives, and a volume with two voters waits for both. Trial D neither confirmed that nor ruled it out.
On a drive of 2 GiB/s the same read would take 0.1 ms.
