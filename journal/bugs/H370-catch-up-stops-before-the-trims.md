# H370: a returning node filled itself, and never came to the trims

## How it showed

A tester of room stopped one of three nodes at 80% for 8 s. A guest trimmed 56 MiB, leaving some data in each MiB, and wrote 56 MiB at lower offsets. The node came back, filled to 92%, and stayed behind for good (C20).
In another form a clone was trimmed whole, and wrote 4 KiB in each MiB.

## Cause

Repair went by offset, and ended at the first patch that lacked room. And a clone's base frees an extent only once all of it is replaced, so there the room for a write could come only from that write.

## Fix

- A replica that has no room for a patch takes its trims, and goes on over its other gaps for theirs. That closes no gap. It is as safe as a crash in the middle of a merge, which also keeps some of a patch's blocks.
- A patch is merged on a full node if the base would then free twice what it takes.

[The options](../letting-a-copy-go.md#freeing-in-place) are with those of H371.

## What is left

A replica that was already full may never hear of the trims, which is [H402](H402-a-full-replica-never-hears-of-trims.md). The simulator shows that, though the tester's case passed in both forms. A patch that frees less than twice its room is [H401](H401-a-clone-that-frees-under-half.md).

Two clones of one base that have both missed such a write to the same extent still wait for room, since neither patch frees anything alone. This is from reading, and is listed with [H372](H372-an-exhausted-store-frees-nothing-in-place.md).

## Tests

`a_replica_that_fills_up_with_missed_writes_still_comes_to_the_trims_behind_them` failed without the fix. `a_rebooted_full_replica_takes_the_missed_writes_that_let_its_base_go` covers the base.

## Cost

A full replica fetches the writes that it has missed once in vain, and again after each restart or skip ahead. A new copy is spared that. No format or message has changed.

## What a tester of the fix found

A full node caught up within about 3 s after a missed deletion of a snapshot, a revert, trims between snapshots, and 35 s away. It found H401.
