# H402: a replica that was already full never hears of some trims

Fixed. It was the part of [H370](H370-catch-up-stops-before-the-trims.md) whose fix was undone, since that caused [L285](L285-a-full-replica-gives-up-a-whole-copy.md).

## Cause

A full node is spared the log, so it misses the trims that come while it restarts. It asked for them only if over a quarter of its copy was stale, and all would then fit. A clone's size counts all of its base, so trims of the image never showed.
The replica kept its old copy and its vote, but stayed behind until the node got room (C20).

## Fix

To ask regardless was tried, and was L285. Now it asks in two cases:

- **A quarter of it is stale,** however full its node is. It may [take back what it frees](../reserve-then-rejoin.md#decision), so other guests can't stop it. The quarter is slack for its own guest.
- **It would shrink at all, and its shard would then be under 87%.** That leaves guests 5%.

From version 21 the target tells how much of its base a clone has replaced. That counts as stale unless another clone on the shard has the same base ([H620](H620-clones-that-free-a-base-only-together.md)).

## Tests

`a_full_replica_takes_the_missed_writes_that_let_its_base_go`, and `a_replica_catches_up_on_a_node_that_stays_full_if_it_has_missed_more_trims_than_writes`.
`a_full_replica_keeps_its_whole_copy_though_the_clone_has_replaced_a_base_that_it_shares` guards against L285.

## What a tester found

A node at 93% missed trims of half of a volume, and a write to each other MiB. The other two nodes were then lost. Its copy could be salvaged as a whole one each time: for a plain volume, a clone, and one whose snapshot had been deleted, whether or not the guest wrote on.
