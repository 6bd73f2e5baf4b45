# W62: a deletion that got 204 came back

## Status

Fixed by [whole rebuilds](../whole-rebuilds.md).

## How it showed

A tester found three ways, trying to break the fixes of [W17](W17-rebuild-answers.md) and [L45](L45-undated-tombstones.md).

1. Only one node heard of a deletion, and the catalog was rebuilt from that node alone. The repeat found nothing, and got 204.
2. A backup from before an earlier rebuild was restored while a volume's nodes were away, and the volume was then deleted. Its use between the two rebuilds outweighed that.
3. A dead node was removed and not revoked. A volume of its was deleted, every node with the tombstone was removed, and the catalog was lost. Then the dead node returned with its copy.

## Cause

The row of an owed confirmation goes with the catalog. Eras are numbers, and don't say which came from which. And tombstones don't move off a node that is removed.

## Fix

After an incomplete rebuild, a deletion that finds nothing gets 503 if the nodes that answered are too few to confirm one. That ends the first.

In the second, the same numbers can mean a use after the deletion, which must win. So the volume may come back, and the call no longer says otherwise.
A deletion that is dated before the rebuild before last gets 503, until the absent nodes are back or revoked.

For the third, the catalog lists the copies that moves have left on absent nodes. Before any removal ends, a node in each of three racks is given the tombstones of those that are deleted.

## What is still open

- **The second, if the two rebuilds share no node.** Their eras are then alike, and nothing in reach knows of the first. Refusing to confirm every deletion whose nodes are away would end it,
  but also after the usual, single incomplete rebuild, where the guide has lost volumes deleted. Eras with ids would end it too, and change the formats. Dating by the clock would erase a volume in use if a clock were wrong.
- **The third, if the catalog lacks that list,** as when it was lost before those removals too. Every removal would have to hand on every deletion that the cluster has ever made, each checked against its heir's copies.
  That was weighed, and not built. Revoking a removed node, as the guide says, avoids it.

## Tests

In `partial_rebuilds.rs`, by way: `a_repeated_deletion_is_not_confirmed_by_…`, `a_deletion_is_not_confirmed_while_a_use_before_it_…` and `a_deletion_outlasts_the_removal_of_all_…`.
Expected to fail: `a_deletion_counts_against_a_use_after_an_earlier_rebuild_that_shares_no_node` and `a_deletion_outlasts_a_lost_catalog_and_then_…`.

## Cost

With a catalog from too few nodes, even the deletion of a name that never was gets 503, until the absent nodes return or are revoked. So does that of a volume which two rebuilds have missed.
A removal takes three more commands for each deleted volume that an absent node may hold, and waits until half of those nodes have obeyed.

## Review

A tester reran the first way, for a volume and a snapshot, and both pass.

A tester reran the second and third ways: one gets 503, also after a further rebuild, and the other passes. With 149 deleted volumes and a dead node, three removals took under 2 s each, with one rack and with three, and a rebuild then had just the right volumes. But a deletion that finds nothing after an incomplete rebuild can get 204 and be undone, and so can the new 503 once the catalog is lost again (W79).
