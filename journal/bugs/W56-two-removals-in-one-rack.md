# W56: both nodes of a third rack could be removed at once

## How it showed

A tester removed both at the same moment, and in 2 of 10 tries both were accepted.

## Cause

A node with no replicas could always be removed, though it was the only place for those of the other.

## Fix

Such a removal is refused while any node that is being removed still has replicas.

## Tests

`an_empty_node_is_not_removed_while_anothers_replicas_have_nowhere_else_to_go`.

## Cost

None.

## Review

A tester read the change, and found nothing. It was not run.

A tester removed both nodes of the third rack at once, through two controllers, 30 times. Exactly one was accepted each time, and the data was intact.
