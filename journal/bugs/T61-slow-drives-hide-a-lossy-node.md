# T61: slow drives everywhere hid a node that lost packets

`bench::sick::targets_leave_a_lossy_node_once` failed once in a fresh clone on a busy machine. No target left a node that lost 10% of its packets (C19).

## Cause

A shard was sick only if the sum of its delays was four times its peers'. That loss is priced at 40 ms, so it was missed once everyone's drives took over about 13 ms. The test's drives are files on a disk that other work shares.
The machine's load was not the cause:

| Drives | Runs in which the targets left, before | After |
| --- | --- | --- |
| In memory, at loads of up to about 40 | 99 of 99 | |
| The shared disk | 19 of 19 | |
| Emulated, 2 to 10 ms | 9 of 9 | |
| Emulated, 20 ms | 0 of 3, with a read p99 of 44 to 47 ms | 3 of 3, with 21 ms |
| The shared disk beside two bulk writers, about 125 ms | 0 of 6 | 6 of 6 |

## Fix

The test was right, and is unchanged. A loss of 5% or more is now also weighed by itself, against the peers' links. Loss that everyone has, at once or by turns, still condemns nobody.

## Tests

`sick_nodes::targets_leave_a_node_that_loses_packets_though_every_drive_is_slow` in the simulator, and `drives_that_are_all_slow_hide_no_heavy_loss…` in `core`.

## Cost

On slow drives a lossy node now costs one election for each of its targets. No format changes.

## What a tester of the fix found

On drives of 20 ms a lossy node gave up its target once. Loss everywhere moved nothing.
