# H401: a full replica never catches up with a clone that frees under half of each extent

This bug is open. It loses no data.

## How it showed

A tester of room stopped one of three full nodes for 8 s. The only clone of a deleted image was trimmed whole, and wrote 576 KiB in each MiB. The node stayed behind, though all would have fitted (C20).

## Cause

[H370](H370-catch-up-stops-before-the-trims.md)'s fix merges a patch on a full node only if the base then frees twice what it takes.

## Options

None was built. Any patch that frees more than it takes could be merged. But a base frees its room a little later, so what is taken until then would need a bound, or the store could be exhausted.

## Test

`a_full_replica_takes_missed_writes_that_replace_over_half_of_its_base` is expected to fail.
