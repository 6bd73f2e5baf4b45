# L800: `drive add` empties a written-off drive that has a remnant's blocks

## Status

Fixed. It is what [L462](L462-drive-add-empties-a-last-copy.md)'s fix left, and was found by reading.

## How it showed

A node has a remnant, and one of its drives is away. The operator approves the write-off, which needs `--accept-data-loss`. The drive comes back, and the node's volumes are whole again.
`baton node drive add` then emptied it with no warning. A remnant is never repaired and has no other copy, so that drive had the last of its blocks.

## Cause

The check asked only whether each of the node's volumes has a whole copy in reach. A write-off, a removal and an expulsion also look for remnants.

## Fix

While the node has a remnant, a drive that is not blank needs `accept_data_loss`. The controller can't tell which drive had the blocks, so that holds for any such drive.

## Tests

`a_written_off_drive_is_not_emptied_unasked_while_it_may_have_a_remnants_blocks`. Without the fix, its call gets 200.
