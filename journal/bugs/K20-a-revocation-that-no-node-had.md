# K20: a revocation was confirmed before any node had it

## Status

Replaced by [the roster](../roster.md) from version 19 on.

## How it showed

The controller was cut off from the nodes, revoked a host, and lost its disk. A complete rebuild let the host write again. A tester found it.

## Cause

The call was answered on the catalog's commit, as deletions were before [W17](W17-rebuild-answers.md).

## Fix

The call waits until nodes have the revocation on their disks, by W17's rule: no complete rebuild could miss it. Otherwise it gets 503, though it is in force.
A node that missed a rebuild, and knows of a revocation that the catalog lacks, makes the catalog old when it returns.

At first one node was enough for another node's revocation, so that lost nodes could be given up. A rebuild without that one node lost it, as the fix's author noted.
Now the rule holds for nodes too. It counts the revoked nodes as present, since a rebuild that misses their revocations believes them. A 503 stops nobody from giving nodes up: the revocation is in force, and the error says so.

## Tests

`a_revocation_is_not_confirmed_until_a_rebuild_would_find_it` and `a_revocation_that_a_rebuild_has_missed_is_back…`. For nodes, `a_nodes_revocation_that_only_an_absent_node_has_heard_of…`, which was marked, and `a_nodes_revocation_is_not_confirmed_by_two_nodes_of_one_rack`.

## Cost

A new command. A revocation takes up to 2 s. A host's or a controller's gets 503 while two of three nodes are down. A node's gets 503 until other nodes of two racks are up, so after the loss of two racks `baton cert revoke node` exits with 7, though it has worked.

## Review

A tester reran the case, which passes, and read the change. It does not cover keys that are shut out: see W66 and H54.

A tester revoked a stopped node in four clusters of one to three racks, twice after its removal, and each was confirmed at once. With two of three nodes cut off, revocations exited with 7. The first script's revocation exits with 7 too, so that its loss breaks no promise. No fault was found.
