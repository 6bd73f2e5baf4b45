# W17: a rebuild's smaller wrong answers

## How it showed

After a rebuild, a connection was answered with an empty path, and one that had never been answered could not be deleted. A rebuild that had missed a volume was called complete. One was answered with the result of the one before.

A deletion that no node had heard of was undone if the catalog was then lost. One whose commit's answer was lost erased nothing until the shard's next audit. The review that made the list found these.

## Cause

The path was returned unchecked. Only the call labelled its connection, and not the reconciler. Volumes were assumed to have spread over the racks. A finished job was kept for 10 s.

## Fix

An unknown path is a 503. A connection is labelled before its disk is claimed. A node that returns with a missed volume makes the catalog old (see L12), and the report of a rebuild without three or more nodes of one rack says that it may have missed one. A job that has succeeded is never joined.
Snapshots that stayed unlisted after a salvage are L24's.

A deletion is confirmed once a majority of its volume's nodes have it. Failing that, every node in reach is given a tombstone. So a volume or a snapshot whose own nodes are lost can still be deleted.
Until enough have it, the call gets 503. Its commit leaves a row, by which a repeat or the reconciler goes on. That also covers a lost answer, which has no test of its own.
The command line and the Cinder driver repeat the call even if they no longer find the name. The first fix left that out, as its author saw.

At first one node was enough, and a rebuild without that node passed for complete. The call now asks the rebuild's own rule: it is confirmed only if a rebuild without the nodes that have heard would be incomplete.
So it takes nodes of two racks, or two nodes where there is one rack, or all that have not been revoked. A rebuild keeps the row of a confirmation that is still owed. A majority of a placement no longer counts during a move.

Nothing cheaper can do. If one node alone has heard, the others hold just what they would with no deletion. So either the deletion waits for a second node, or every rebuild waits for all.
What no fix can keep is a deletion whose catalog and tombstones are all lost, or away for a rebuild that the operator accepts as incomplete. The next rebuild that finds one makes it count, [unless its volume has been used](L45-undated-tombstones.md).

## Tests

`a_connection_is_not_answered_with_an_empty_path…`, `a_connection_that_was_never_answered…`, `a_rebuild_that_misses_a_volume…` and `a_rebuild_is_not_answered_with_the_result…`. For deletions: `a_deleted_volume_stays_deleted_through_a_rebuild`, which was [replaced](../replaced-tests.md), `deletions_that_their_own_nodes_missed…` `a_deletion_is_not_confirmed_while…`, `a_deletion_that_only_an_absent_node_has_heard_of…` and `a_deletion_is_confirmed_by_a_second_rack…`.

## Cost

One more record in a volume's log for its first connection. One more commit to the catalog for each deletion, and a new command in version 18.
A deletion without a majority leaves 12 bytes on every node for good. With two of three nodes down, or two of three racks, it gets 503 until one returns or they are revoked. Its name is free at once all the same.

## Review

The rule of two racks: a tester found [W62](W62-a-confirmed-deletion-came-back.md).

A reviewer found [W36](W36-answers-without-exports.md).

A tester deleted a snapshot and its volume with all of their nodes down, and then lost the catalog, in four ways. Both stayed deleted, a filling clone kept its data, and the space was freed afterwards. By reading, the new tombstones can't be taken for copies that are set aside. Nothing was found.

A tester found that one node of three no longer confirms a deletion, also after a rebuild that keeps its catalog. By reading, no deletion hangs once two racks are up, and no use makes the catalog old again and again. The tester found W62, three ways in which a deletion that got 204 comes back: it was repeated after a lost catalog's incomplete rebuild; its nodes were all removed, and one that was removed earlier returns; or an earlier use passes for a later one.
