# W225: on full nodes, a revert that undoes a trim never ends

## Status

Fixed, at versions 20 and 21. It lost no data, and reads were right.

## How it showed

The author of [W200](W200-an-undone-update-keeps-the-cluster-full.md)'s fix built it in the simulator. The revert keeps its deleted snapshot's room, so writes get ENOSPC until room is added.

Only a standby is reverted on full nodes. Its update must have begun to zero blocks, after all of its writes had fitted, and then have failed: its follower died, or its snapshot was refused. An update that 0.2.0 left may have zeroed at any time.
By reading, a promoted guest's trim of part of a MiB does the same, if it is folded into a page before the revert reaches it.

## Cause

A revert copies the old blocks into the top layer, and frees nothing until it has copied them all. Trimmed blocks have no unit there.

## Fix

A revert to the newest snapshot now [drops the layers above it](../rewinds.md). Other reverts copy, and so do all at version 20. Four kinds of those were let past the check for room, and could wait for ever.

| Revert | Now |
| --- | --- |
| A promotion | It is let past only if it raises no total, or if its end frees all that it copies and that fits under 91%, or under 94% on a node that is full already. Otherwise it gets 507, which names the ways on |
| One that took over 3 s to count | It reserves the whole snapshot |
| One that frees as much as it takes, and so reserves nothing | It stopped at its first extent that grew. It now looks past that, and may take back what it has freed |
| One that came just as an earlier one ended | It is counted once that has ended |

A node [lends](../../crates/store/src/index/volume/room.rs) a revert room if the snapshot is deleted, nothing else keeps its blocks, and **all of the rest fits**. It lends up to 92% while it has room, and up to 97% once it is full. So it refuses no write that it would have taken.
That needs no new format. A promotion at version 21 never borrows: it copies only if there is a later snapshot, and that one keeps the same blocks.

A revert that was rightly admitted still waits, as any copy does, if guests take its room and it can't borrow. What it has freed is forgotten at a restart of the node.

Before that, W200's fix took away the usual trigger.

An earlier cure was built, and undone: a revert to a deleted snapshot may take a full node's margin, whether or not all of it fits. It was tried with the test below, and with a trim of 48 MiB beside another volume.

| The revert may go on until the node is | The test's trim of 1.1 MiB | The trim of 48 MiB |
| --- | --- | --- |
| `Low`, as today | Never ends | Fills nothing |
| `Scarce` | Never ends | Fills 1 MiB, and stops |
| `Exhausted` | Ends | Fills 7 MiB, and stops. The other volume's overwrite gets ENOSPC |

So it passes the test, but makes a larger trim worse. Two other cures were too large then, and the second is now the fix:

- Free each extent's old blocks as soon as it is filled. But other replicas read the snapshot from this one, and a new replica could take the freed blocks for zeros.
- Revert by dropping the top layer's blocks. That takes a new kind of entry, and so a new cluster version.

## Tests

`a_revert_to_a_deleted_snapshot_ends_on_full_nodes_though_it_undoes_a_trim` covers a rewind, and `a_revert_that_copies_ends_on_full_nodes_though_it_undoes_a_trim` a copy.
`a_revert_that_frees_as_much_as_it_takes_ends_where_copies_have_no_room` covers the third row above.
`a_promotion_that_undoes_a_trim_ends_on_full_nodes_before_they_are_finalised` and `a_promotion_whose_revert_could_never_end_is_refused_and_names_the_way_on` run on real processes.
`a_full_cluster_reverts_to_the_newest_snapshot_and_so_gains_room_though_it_undoes_a_trim` fails without the fix, on real processes.
The simulator's `rewinds` stories and the store's model of three replicas each catch a planted bug.

## What a tester found

Two volumes' scattered writes filled the nodes to 92%. A revert of one let the other write again within 2 s, also with a node away, or after all had restarted.
In [runs under faults](../loose-blocks.md#what-a-tester-found), no undone block came back. But a replica that misses over 256 rewinds is set aside, which can stop its volume ([H595](H595-too-many-missed-rewinds.md)).

## What a tester found later

Of 24 more reverts, at 80 to 92% full and at both versions, 13 got 507 and the rest ended within 40 s, with the right data. No overwrite of a neighbour failed. Promotions were not tried.
