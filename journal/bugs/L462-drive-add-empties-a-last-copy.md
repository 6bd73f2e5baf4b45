# L462: `drive add` empties a written-off drive that holds a last copy

## Status

Open.

## How it showed

A drive was away on each of three nodes, and all were written off with `--accept-data-loss`. One came back, with blocks that no node had. `baton node drive add` labelled it as empty, with exit 0 and no warning.

## Cause

The node alone decides what `add` may overwrite, and takes a write-off as final. Only the controller knows that a volume lacks blocks.

## Fix

None yet. The controller could tell the node that volumes lack blocks, and the node could then refuse a written-off drive without `--accept-data-loss`. That needs a new field in the call and in the API.
To refuse every drive meanwhile would keep out the blank ones that a recovery needs. No command reads blocks back from a written-off drive either.

## Tests

`a_written_off_drive_is_not_emptied_unasked_while_no_node_has_its_blocks` shows it.
