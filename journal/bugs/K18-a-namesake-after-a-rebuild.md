# K18: revoking a name shut out a node with the same id, if that had missed a rebuild

## How it showed

A reviewer of K16's fix rebuilt the catalog while a node was away, and revoked another name with that node's id. It was accepted.

## Cause

The search for namesakes went through keys and hosts. A rebuild lists an absent node, and has no key for it.

## Fix

It goes through the nodes too.

## Test

`revoking_a_name_does_not_shut_out_a_node_with_the_same_id_that_missed_a_rebuild`

## Cost

None.

## Review

By reading only. Nothing was found.
