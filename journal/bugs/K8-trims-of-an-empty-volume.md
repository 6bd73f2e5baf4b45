# K8: snapshots and trims of an empty volume fill its nodes and their memory

## How it showed

An empty volume of 16 GiB, with 65 snapshots and a whole trim after each, took 784 MiB of each node's memory. The nodes then said "full", with 6 MiB used. The review of the store found it.

## Cause

After each snapshot, a trim made a row for every extent that had ever been written, and a trim of part of one made a delta for each block. Trims need no room, so nothing bounded that.

## Fix

A replica records no trim of a block that is zeros already, unless the extent may lack a write that the trim must hide. A patch also has the zeros between gaps, since replicas may now have different versions for the same zeros.

That alone was tried first, and undone: `since` must mark every block that was trimmed, and the independent check failed on it. So a volume's state now has the ranges that were trimmed after each snapshot ([W21](W21-since-misses-trims.md)).
Marking all of an extent that an earlier layer had trimmed was tried too, but every incremental backup would then list those extents.

A write and a trim of each MiB after each snapshot still leave an empty row. That is [K17](K17-rows-without-data.md).

## Tests

The three `snapshots_and_trims_of_an_empty_volume…`, and `trims_of_blocks_that_are_zeros_add_nothing_to_the_index`.
`since_marks_trims_of_zeros_in_any_extent_that_was_ever_written`, `a_lost_page_brings_back_no_data_that_was_trimmed_twice` and `make check` guard against the first try's faults.

## Cost

That of W21.

## Review

A reviewer of the first try found no wrong byte in 1,600 seeds of `three_replicas.rs`. A tester read the rule against gaps, fills, reverts, lost pages and patches that are ahead, and found no trim that is wrongly skipped. On real nodes, 65 snapshots and trims of an empty 8 GiB volume added no memory. Nine random runs, 69,000 steps in all with more than half of the changes being trims, under laggards, reboots, wipes, rot and lost drives, had no wrong byte or hole. By reading, trims of part of an extent that is unfilled or has a gap are still recorded after each snapshot. No break.
