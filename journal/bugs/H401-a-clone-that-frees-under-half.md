# H401: a full replica never catches up with a clone that frees under half of each extent

Fixed. It lost no data.

## How it showed

A tester of room stopped one of three full nodes for 8 s. The only clone of a deleted image was trimmed whole, and wrote 576 KiB in each MiB. The node stayed behind, though all would have fitted (C20).

## Cause

[H370](H370-catch-up-stops-before-the-trims.md)'s fix merged a patch on a full node only if the base then freed twice what it took.

## Fix

It merges any patch that frees as much as it takes. A base frees its room a little later, so what is taken until then is [lent](../reserve-then-rejoin.md#decision), and stops short of exhausting the store.

## Test

`a_full_replica_takes_missed_writes_that_replace_over_half_of_its_base`.
