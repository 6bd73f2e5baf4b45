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
