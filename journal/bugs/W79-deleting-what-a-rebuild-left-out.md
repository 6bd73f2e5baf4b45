# W79: the deletion of something that a rebuild had left out got 204, and it came back

## Status

Fixed by [whole rebuilds](../whole-rebuilds.md).

## How it showed

A tester of [W62's fix](W62-a-confirmed-deletion-came-back.md) rebuilt a catalog without a volume's three nodes, and deleted that volume, or its snapshot. The next rebuild brought it back.

## Cause

A call that finds nothing to delete counted as a repeat. But no tombstone had been written, since the name was unknown.

## What was tried

Such a call got 503 until each absent node was back or revoked. But it can't be told from the repeat of a deletion that has since been confirmed, which then never got its 204.
`a_deletion_is_confirmed_by_a_second_rack_or_once_the_lost_nodes_are_revoked` demands that, so the change was undone. To tell them apart, tombstones would need names, which changes the formats.

## Test

Expected to fail: `the_deletion_of_a_volume_that_a_rebuild_has_left_out_is_not_confirmed`.
