# W225: on full nodes, a revert that undoes a trim never ends

## Status

Fixed in version 21 for a revert to the newest snapshot. Any other revert still copies, and for that it is open. It lost no data, and reads were right.

## How it showed

The author of [W200](W200-an-undone-update-keeps-the-cluster-full.md)'s fix built it in the simulator. The revert keeps its deleted snapshot's room, so writes get ENOSPC until room is added.

Only a standby is reverted on full nodes. Its update must have begun to zero blocks, after all of its writes had fitted, and then have failed: its follower died, or its snapshot was refused. An update that 0.2.0 left may have zeroed at any time.
By reading, a promoted guest's trim of part of a MiB does the same, if it is folded into a page before the revert reaches it.

## Cause

A revert copies the old blocks into the top layer, and frees nothing until it has copied them all. Trimmed blocks have no unit there.

## Fix

A revert to the newest snapshot now [drops the layers above it](../rewinds.md). Other reverts copy, and get 507 if they lack the room.
Only a promotion is let past that check. It still copies if someone has taken a later snapshot of the standby's volumes, and may then wait for room.

Before that, W200's fix took away the usual trigger.

One cure was built, and undone: a revert to a deleted snapshot may take a full node's margin. It was tried with the test below, and with a trim of 48 MiB beside another volume.

| The revert may go on until the node is | The test's trim of 1.1 MiB | The trim of 48 MiB |
| --- | --- | --- |
| `Low`, as today | Never ends | Fills nothing |
| `Scarce` | Never ends | Fills 1 MiB, and stops |
| `Exhausted` | Ends | Fills 7 MiB, and stops. The other volume's overwrite gets ENOSPC |

So it passes the test, but makes a larger trim worse. Two other cures were too large then, and the second is now the fix:

- Free each extent's old blocks as soon as it is filled. But other replicas read the snapshot from this one, and a new replica could take the freed blocks for zeros.
- Revert by dropping the top layer's blocks. That takes a new kind of entry, and so a new cluster version.

## Tests

`a_revert_to_a_deleted_snapshot_ends_on_full_nodes_though_it_undoes_a_trim` fails with a revert that copies.
`a_full_cluster_reverts_to_the_newest_snapshot_and_so_gains_room_though_it_undoes_a_trim` fails without the fix, on real processes.
The simulator's `rewinds` stories and the store's model of three replicas each catch a planted bug.

## What a tester found

Two volumes' scattered writes filled the nodes to 92%. A revert of one let the other write again within 2 s, also with a node away, or after all had restarted.
In [runs under faults](../loose-blocks.md#what-a-tester-found), no undone block came back. But a replica that misses over 256 rewinds is set aside, which can stop its volume ([H595](H595-too-many-missed-rewinds.md)).
