# L110: `node expel --revoke` missed a volume of which no replica ran

## How it showed

A tester of members found it on six nodes. One volume waited for node N. Another had no running replica, and its only current copy was on N.
`status` advised the expulsion, which exited with 0, and an acknowledged write was lost.
In a second case the command gave up the last good copy of blocks that were damaged on both other nodes. No report calls those unreadable while their holder is away.

## Cause

The check went by the nodes' reports, and no report tells of a volume whose nodes are all down. It also blamed the node for every volume that had no majority, whether it had a copy or not.

## Fix

It asks [the function that guards revocations](L82-a-revocation-gives-up-last-copies.md), which starts from what the catalog has on the node.

## Test

`an_expulsion_names_a_volume_whose_nodes_are_all_down`. It costs nothing beyond L82's fix.

## What a tester of the fix found

It refused the node with the only whole copy beside two part-built ones.
