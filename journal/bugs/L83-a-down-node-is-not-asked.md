# L83: a node that was down was removed with a last copy

## How it showed

A reader of the journal's edge cases found it, and a test reproduced it. After a salvage, one node had the only copy of a write. It went down, and `node remove` ended at once.

## Cause

A removal learnt what a node held by asking the node, and took silence for nothing. `expel --revoke` looked for remnants only if the node had asked for a write-off.

## Fix

Both ask [the function that guards revocations](L82-a-revocation-gives-up-last-copies.md), which goes by the catalog and by the other copies.

## Test

`a_node_that_is_down_is_not_removed_expelled_or_revoked_with_what_a_salvage_lacks`.

## Cost

The removal of a dead node waits while it may have a last copy. `status` names the volumes, and `cert revoke node NAME --accept-data-loss` ends the wait.

## What a tester of the fix found

A down node with a remnant was refused, and plain removals of dead nodes took a second.
