# W60: the removal of a drained node made room for a second drain

## How it showed

A tester of [W45's fix](W45-a-drain-of-a-node-that-is-being-removed.md) drained a node, removed it, and drained another while the first still voted. With both stopped, I/O was held.

## Cause

A node has one mode, and one that is being removed counted as staying.

## Fix

Its row remembers that it was drained, and no other drain counts on it.

## Tests

`a_drained_node_is_not_counted_on_once_its_removal_has_begun`.

## Cost

A field in the catalog.

## Review

A tester reran the case, which passes. But a rebuild forgets that the node was drained, and the second drain is then let through (W67).
