# L12: drives that hung through a rebuild were written off

## Status

Its fix is replaced by [whole rebuilds](../whole-rebuilds.md).

## How it showed

The catalog was rebuilt while the drives of a volume's three nodes hung. They were restarted, each with a drive late, and all three write-offs were approved. If the drives just recovered, the catalog stayed current without the volume.

The review that made the list found it.

## Cause

Only nodes that answered nothing were awaited. These answered the one question that needs no disk. And an awaited node was found out only by its mark, as it connected.

## Fix

A rebuild records every node that has not listed its volumes, whether it was complete or not. The leader approves no write-off for one, and asks it each second (`upkeep/absentees.rs`).
Once it answers, the catalog counts as old if the rebuild was incomplete, or if the node has a volume that the catalog lacks. Otherwise the node is struck off.

## Tests

The two `…whose_drives_hung_through_a_rebuild…`, and `a_rebuild_that_misses_a_volume_in_one_absent_rack…`.

## Cost

A node that missed a rebuild, and returns [unable to list its volumes](H17-a-restart-needed-a-controller.md), needs an operator's word for the write-off. The rebuild's row has one more field.

## Review

A reviewer found two ways round it, with the tests under [L11](L11-unplaced-last-copy.md), and both are mended. A node was struck off with no record of its leftovers.
And the list in a write-off's request (H17) was believed though the end of the node's log was on the missing drive, so that it named no volume. Hung drives were examined by reading only.
