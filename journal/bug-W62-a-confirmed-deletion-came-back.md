# W62: a deletion that got 204 came back

## How it showed

A tester found three ways, trying to break the fixes of [W17](bug-W17-rebuild-answers.md) and [L45](bug-L45-undated-tombstones.md).

1. Only one node heard of a deletion, and the catalog was rebuilt from that node alone. The repeat found nothing, and got 204.
2. A backup from before an earlier rebuild was restored while a volume's nodes were away, and the volume was then deleted. Its use between the two rebuilds outweighed that.
3. A dead node was removed and not revoked. A volume of its was deleted, every node with the tombstone was removed, and the catalog was lost. Then the dead node returned with its copy.

## Cause

The row of an owed confirmation goes with the catalog. Eras are numbers, and don't say which came from which. And tombstones don't move off a node that is removed.

## Fix

After an incomplete rebuild, a deletion that finds nothing gets 503 if the nodes that answered are too few to confirm one. That ends the first.

**The other two are open.** In the second, the same numbers can mean a use after the deletion, which must win. Left to try: give each era an id, and have a tombstone list the eras that its catalog descends from.
For the third, a removal would have to hand its node's tombstones on. Revoking a removed node, as the guide says, avoids it.

## Tests

`a_repeated_deletion_is_not_confirmed_by_a_catalog_that_was_rebuilt_from_one_node`. Expected to fail, for the second: `a_deletion_after_an_incomplete_rebuild_from_a_backup_counts…`. The third has no test.

## Cost

With such a catalog, even the deletion of a name that never was gets 503, until the absent nodes return or are revoked.

## Review

A tester reran the first way, for a volume and a snapshot, and both pass. The two that are open were not run again.
