# W240: a snapshot that got 404 appeared afterwards

A tester who checked a record of requests against the promises found it.

## How it showed

A snapshot raced its volume's deletion. 353 of 1,149 that were refused were listed seconds later, and kept the volume's data (S1, A8).

## Cause

The first try put its marker in the log, and was contended. The second failed for want of the volume, and left the pending row to the reconciler.

## Fix

A call whose volumes no longer fit concludes the pending snapshot first, and answers by the outcome.

## Tests

`a_snapshot_whose_volume_is_deleted_meanwhile_is_refused_only_if_it_is_undone`.

## Cost

None.

## What a tester of the fix found

1,200 races with deletions, detaches, unplugs and reverts were consistent. A new volume under the name is W243.
