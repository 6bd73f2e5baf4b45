# H73: a complete rebuild was condemned again and again

## How it showed

A tester of [L58's fix](bug-L58-the-witness-is-away-for-the-rebuild.md), which had caused it, accepted a rebuild without the node of a missed salvage, removed that node, and rebuilt again. Each sweep then found the catalog old.

## Cause

A rebuild does not wait for a removed node, but the sweep did.

## Fix

The sweep does not either.

## Tests

`a_later_attachment_calls_for_no_more_rebuilds_once_the_absent_node_is_removed` failed without the fix.

## Cost

Once the operator has given that node up and rebuilt again, the export of its history is closed.

## Review

Not yet reviewed.
