# H60: a full node that had fallen behind never heard of a snapshot's deletion

## How it showed

One node was full, and the other two went on without it. The operator deleted the volume's snapshot and trimmed the volume. The full node freed nothing, so the volume kept two copies for good.
A tester of [H39](H39-sinking-waits-for-room.md)'s fix found it.

## Cause

A full follower is spared the log, and was sent only trims. It must drop a trim until it knows which snapshots are kept, and it never learnt that. Taking a snapshot blocked later trims in the same way.

## Fix

When a volume's snapshots change, its target sends such a follower the state, before any later trim. That is the usual catch-up, which carries no data. A follower that has missed it gets it after its next answer.

Trims that the node has missed still free nothing: that is [H63](H63-a-full-node-misses-trims.md).

## Tests

`a_full_replica_gains_room_once_a_snapshot_that_it_holds_is_deleted`, `a_replica_that_is_behind_for_want_of_room_gains_it_though_snapshots_come_and_go`
and `a_full_replica_that_was_down_when_a_snapshot_was_deleted_gains_room_by_later_trims`. Each fails without the fix. The tester's script passes in both of its forms.

## Cost

As with [H49](H49-a-full-node-stays-in-doubt.md), that copy then has gaps until its node has room. So a salvage from it alone is part-built, where it would have been old: the extents that were changed since get EIO. That takes the loss of both other copies at once, since it skips ahead anyway as soon as it is needed.

Until then, each change of the snapshots adds a bitmap of the changed extents to the full node's index, of up to 8 KiB for each 64 GiB of the volume.
Thousands of those might outgrow its leap, as in [H28](H28-trims-outgrow-the-leap.md). That was not tried.

## Review

A tester reran the first case in both forms, and it passed. Nine random runs beside a full node had about 500 changes of the snapshots, with writes, trims, reverts, kills, pauses and cuts. Every read of the volume and its snapshots was right. In five of them the node then got room, and a salvage from its copy alone had every byte. In the other four it was salvaged while still full, and no read was wrong, but in two a read hung in place of EIO. That is H71: the hang is older, but it now takes no earlier fault. About 11,000 changes of the snapshots beside a full node, twice, held up no request. After the run with scattered writes to 4,000 extents, the node took 44 s to catch up. Bitmaps of the largest size were not tried. The cost to a salvage is as described.
