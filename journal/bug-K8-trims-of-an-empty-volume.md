# K8: snapshots and trims of an empty volume fill its nodes and their memory

**Open.** A fix was made, and undone. Such rows can no longer stop a node from committing ([H1](bug-H1-a-store-deadlocks-on-space.md)), but for [H28](bug-H28-trims-outgrow-the-leap.md).

## How it showed

An empty volume of 16 GiB, with 65 snapshots and a whole trim after each, took 784 MiB of each node's memory. The nodes then said "full", with 6 MiB used.

## Cause

After each snapshot, a trim makes a row for every extent that has ever been written, and a trim of part of one makes a delta for each block. Trims need no room, so nothing bounds that.

## What was tried

1. **Record no trim of a block that is zeros already.** The tests below passed, and a reviewer found no wrong byte in 1,600 seeds of `three_replicas.rs`. But `since` must mark every block that was trimmed,
   and the independent check failed on that.
2. **Skip only where an earlier layer trimmed the extent whole, and have `since` mark all of such an extent.** The guide allows that, but the store's models demand exact marks and versions, and every incremental backup would list those extents.

Left to try: keep each layer's trims as ranges, apart from the rows, and send those in a catch-up.

One part stays: a patch also has the zeros between gaps. Either try needs that, since replicas then have different versions for the same zeros.

## Tests

Expected to fail: the three `snapshots_and_trims_of_an_empty_volume…`, and `trims_of_blocks_that_are_zeros_add_nothing_to_the_index`.
Any fix must keep `since_marks_trims_of_zeros_in_any_extent_that_was_ever_written`, `a_lost_page_brings_back_no_data_that_was_trimmed_twice` and `make check`.

## Cost

None so far.

## Review

See the first try.
