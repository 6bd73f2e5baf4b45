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

That test has no mark. `a_rebuild_keeps_its_pace_on_a_machine_that_is_short_of_cpu` runs its workload on one core beside 32 busy threads, and is marked.
In a run like it, requests waited for 39 s, and the judge found no broken promise: the volumes had no majority. That is the cause above.

## Seen again

Two tests failed in one run of the suite, on a machine with a load of about 80 whose one disk also served several builds.

| Workload | What failed | On the calm machine, before and after version 21's fixes, two runs each |
| --- | --- | --- |
| `disk-empty` | The second node was killed before the first was rebuilt. The median write took 190 ms | It passed. The median write took 1.5 to 1.9 ms before, and 1.5 to 1.7 after |
| `link-full` | A write stalled for 11.2 s | The longest write took 6.1 to 6.8 s before, and 6.2 to 6.6 after |

Both tests keep their data on that disk, and their set-up was slow too. So we take the disk for the cause, but did not measure it.

## With three suites at once

Six tests failed within two minutes at c6e5d57a, while two other suites and a build of higher priority brought 32 cores to a load of 257. In the planted runs the benchmark's own driver was up to 1.2 s late.
Only their reports were kept. None shows a wrong answer, or needs another cause than a lack of CPU.

| Test | What failed | What its report shows |
| --- | --- | --- |
| `a_rebuild_keeps_its_pace_when_every_disk_is_slow` | Requests were left unanswered | Nine of the second node's eleven targets moved, so the rebuild had nearly ended. Its driver was only 20 ms late, so this is the least certain of the six |
| `a_node_that_has_been_rebuilt_excuses_no_stall` | The same, with no bug planted | The cluster took 10.8 s to start, and the emptied node had under 6 s to start and be rebuilt |
| `a_snapshot_that_is_taken_disk_by_disk_is_caught` | A snapshot was given up on | Three nodes got 0.09 cores together, and served an eighth of the load |
| `a_resend_that_is_applied_twice_is_caught` | Reads stalled for up to 15 s, and the planted bug was not seen | The nodes got 0.08 cores. The reads were of 1 MiB, in the read-back |
| `a_read_from_a_deposed_target_is_caught` | The planted bug was not seen | Cuts that are 100 ms apart came together, and the forced moves ended after them |
| `no_target_moves_twice_while_the_racks_are_starved_by_turns` | One moved twice | A node that was to run for 5% of the time took 870 ms for a request. With a backlog, that is [T88](T88-a-harsh-shortage-still-moves-targets.md) |

The first test has about twice the time that it needs. With a debug build at a raised priority and a load of about 70, the second node was killed sooner, in one run each.
After 2.5 s and 3.5 s the run passed. After 1.5 s it failed as above.
