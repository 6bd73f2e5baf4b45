# T86: a test's rebuild misses its 5 s on a machine that is short of CPU

## Status

Open. It may be the fault of the test.

## How it showed

`a_rebuild_keeps_its_pace_when_every_disk_is_slow` failed once in a run of the tests, on 32 cores at a load of about 100. That run's report was not kept.

Its workload was then run with the code from before and after [T41](T41-half-the-cpu-at-the-peak.md)'s fix. Each passed three times of three at a load of about 55.
With eight clusters on one or two cores, each stalled in eight runs of eight.

## Cause

The workload kills a second node for good, 5 s after the first has returned empty. If the rebuild has not ended by then, volumes have no majority. That this is what happened in the first run is not proved.

## Fix

None. To wait for the rebuild would no longer test its pace.

## Tests

That test, which has no mark.

## Seen again

Two tests failed in one run of the suite, on a machine with a load of about 80 whose one disk also served several builds.

| Workload | What failed | On the calm machine, before and after version 21's fixes, two runs each |
| --- | --- | --- |
| `disk-empty` | The second node was killed before the first was rebuilt. The median write took 190 ms | It passed. The median write took 1.5 to 1.9 ms before, and 1.5 to 1.7 after |
| `link-full` | A write stalled for 11.2 s | The longest write took 6.1 to 6.8 s before, and 6.2 to 6.6 after |

Both tests keep their data on that disk, and their set-up was slow too. So we take the disk for the cause, but did not measure it.

## With three suites at once

Six tests failed within two minutes at c6e5d57a, while two other suites and a build of higher priority brought 32 cores to a load of 257. In the planted runs the benchmark's own driver was up to 1.2 s late.
We take that for the cause, but traced none of them.

| Test | What failed |
| --- | --- |
| `a_rebuild_keeps_its_pace_when_every_disk_is_slow`, `a_node_that_has_been_rebuilt_excuses_no_stall`, `a_snapshot_that_is_taken_disk_by_disk_is_caught` | Part of the workload could not be carried out |
| `a_resend_that_is_applied_twice_is_caught` | With its bug planted, requests stalled for 11 s, and that bug was not seen |
| `a_read_from_a_deposed_target_is_caught` | The planted bug was not seen |
| `no_target_moves_twice_while_the_racks_are_starved_by_turns` | One moved twice, as in [T88](T88-a-harsh-shortage-still-moves-targets.md) |
