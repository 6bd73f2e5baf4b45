# W21: `since` left out blocks that were trimmed in a MiB that had never been written

## How it showed

The operator's review compared `since` with a model, and found fewer blocks than "each block that was written or trimmed". Writes of the same bytes, which its report suspected, are marked. Trims of what was never written were not.
No byte differs there, so backups were right.

## Cause

`since` was read from the index, and a trim makes no row for an extent that has none. It can't: trims take no room ([K8](K8-trims-of-an-empty-volume.md)).

## Fix

A volume's replicated state has the ranges that were trimmed after each snapshot (`proto/src/trims.rs`), so every replica has the same, however it caught up. `since` marks what the index holds, and the blocks in those ranges that are zeros.
There are at most 256 ranges. Beyond that the nearest two of the snapshot that has the most are joined. A deleted snapshot's ranges pass to the one before it.

## Tests

`since_marks_a_write_of_the_same_bytes_and_a_trim_of_zeros`, `very_many_trims_are_all_marked_as_changes_on_any_replica_and_mark_no_data_that_is_unchanged`, and those in `trims.rs`.
The store's tests of snapshots no longer excuse an unmarked trim.

## Cost

The format of a volume's state, which grows by up to 4 KiB. After more than 256 separate trims, `since` may also mark zeros between them that have not changed. It never marks unchanged data for that.

## Review

A tester made 128 snapshots of a 64 GiB volume with thousands of scattered trims, with a node away for some and a restart of all. Then 75 snapshots were deleted and each node was wiped in turn. In 42 exports `since` marked every block that was written or trimmed. The random runs for K8 demanded the same. No break.
