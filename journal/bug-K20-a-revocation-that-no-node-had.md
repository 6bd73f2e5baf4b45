# K20: a revocation was confirmed before any node had it

## How it showed

The controller was cut off from the nodes, revoked a host, and lost its disk. A complete rebuild let the host write again. A tester found it.

## Cause

The call was answered on the catalog's commit, as deletions were before [W17](bug-W17-rebuild-answers.md).

## Fix

The call waits until nodes have the revocation on their disks, by W17's rule: no complete rebuild could miss it. Otherwise it gets 503, though it is in force.
A node that missed a rebuild, and knows of a revocation that the catalog lacks, makes the catalog old when it returns.

**Still open:** one node is enough for another node's revocation, if no more answer. If the catalog is then lost, and that one is away for the rebuild, the revoked node is believed until it returns.
The full rule would refuse the first of two revocations by which lost nodes are given up, and any revocation of a node in a cluster of three with one down.

## Tests

`a_revocation_is_not_confirmed_until_a_rebuild_would_find_it` and `a_revocation_that_a_rebuild_has_missed_is_back…`. Expected to fail: `a_nodes_revocation_that_only_an_absent_node_has_heard_of…`.

## Cost

A new command. A revocation takes up to 2 s. A host's or a controller's gets 503 while two of three nodes are down.

## Review

A tester reran the case, which passes, and read the change. It does not cover keys that are shut out: see W66 and H54.
