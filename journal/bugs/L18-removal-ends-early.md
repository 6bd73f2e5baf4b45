# L18: a node's removal could end with a replica on it

## How it showed

Found by reading. While the leader made its last check, the node was undrained, given a replica, and removed again. It was then marked as removed, so that it could be switched off for good.

That was in the review that made the list.

## Cause

The node's row was read after the checks, and compared by value. It had been changed, and changed back.

## Fix

The row is read before the checks, in the transaction that ends the removal. Any change to it since, even one that was undone, fails the commit. Nothing can be placed on the node without such a change.

## Tests

`a_removal_does_not_end_on_what_was_found_before_the_node_was_given_a_replica`.

## Cost

One more read in each round of a removal.

## Review

By reading: a creation and a move each depend on the node's row, and can't commit unless it has changed. Nothing was found.
