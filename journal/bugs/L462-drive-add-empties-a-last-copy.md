# L462: `drive add` empties a written-off drive that holds a last copy

## Status

Fixed.

## How it showed

A drive was away on each of three nodes, and all were written off with `--accept-data-loss`. One came back, with blocks that no node had. `baton node drive add` labelled it as empty, with exit 0 and no warning.

## Cause

The node alone decides what `add` may overwrite, and takes a write-off as final. Only the controller knows that a volume lacks blocks.

## Fix

The controller first tells the node to add the drive only if it is blank. A folder whose files have a length is not blank, even if they read as zeros.
If it is not, each of the node's volumes must have a whole, current copy in reach, by the rule that a revocation uses. Otherwise the call needs `accept_data_loss`.
So a blank drive goes in at once in any recovery, and an old one does whenever the cluster is sound.

At version 20 a node has no such command, so there the check is made for every drive.
No command reads blocks back from a written-off drive yet.

## Tests

`a_written_off_drive_is_not_emptied_unasked_while_no_node_has_its_blocks`.

## What a tester found

A drive with last copies was added again by a link, a bind mount, `..` and a second file system over the same files, both while it worked and while it failed. Each was refused, and so was its removal.

Two cases were only read. A written-off block device that reads as zeros at the moment of `drive add` counts as blank, and nothing can tell it from one.
And the check left out remnants, which is [L800](L800-drive-add-empties-a-remnant.md).
