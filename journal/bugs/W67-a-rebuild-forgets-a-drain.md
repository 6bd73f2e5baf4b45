# W67: a rebuild forgot that a node which is being removed was drained

## How it showed

A tester of [W60's fix](W60-a-removal-forgets-a-drain.md) rebuilt the catalog during the removal. A second drain then succeeded, and with both nodes stopped, I/O was held.

## Cause

Only the catalog knew of the first drain.

## Fix

A rebuild takes every node that is being removed for drained, and no other.

## Tests

`a_drained_node_that_is_being_removed_is_not_counted_on_after_a_rebuild`.

## Cost

After a rebuild, some drains that would be safe are refused until the removal ends.

## Review

A tester reran the first case, which passes. The second drain was also refused after rebuilds from an empty catalog and from backups of each earlier stage, with the leaving node restarted. After an undrain it was accepted.
