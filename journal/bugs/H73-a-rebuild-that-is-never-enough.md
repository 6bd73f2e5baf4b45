# H73: a complete rebuild was condemned again and again

## Status

Its fix is replaced by [whole rebuilds](../whole-rebuilds.md).

## How it showed

A tester of [L58's fix](L58-the-witness-is-away-for-the-rebuild.md), which had caused it, accepted a rebuild without the node of a missed salvage, removed that node, and rebuilt again. Each sweep then found the catalog old.

## Cause

A rebuild does not wait for a removed node, but the sweep did.

## Fix

The rebuild compares the hosts' exports with the logs if a removed node is away too. It is then incomplete, and the sweep leaves such an export alone.

## Tests

`a_rebuild_that_a_later_attachment_would_condemn_is_not_called_complete` failed without the fix.

## Cost

The status warns of an incomplete rebuild until that node is back or revoked.

## Review

A tester broke the first fix, which had the sweep pass over removed nodes: that is [W80](W80-a-removal-hides-a-salvage.md). This one is that tester's proposal, and is not yet reviewed.
