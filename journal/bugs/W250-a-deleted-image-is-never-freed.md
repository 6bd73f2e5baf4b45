# W250: a deleted image kept its room while any clone lived

## How it showed

A tester of the store found it. An image of 150 MiB and its snapshot were deleted, and its only clone was trimmed whole. On nodes of 400 MiB, that clone got ENOSPC at 220 MiB.

## Cause

A base went only with its last heir, whatever its heirs still read of it.

## Fix

Each second, the store drops the extents of a base that every heir has replaced, in its oldest snapshot too (`layer_merge/bases.rs`).

- The extent becomes a gap again, so a later clone or a moved replica fetches it, and nobody takes it for zeros.
- Nothing goes while an heir still has its origin, or while a job is at work on the extent.
- Room is reserved only for gaps that an heir needs. A new clone of a base that has shrunk reserves the difference.
- Each heir keeps a bitmap of the extents that it has replaced, in memory, so that asking whether it is whole walks over none of those gaps.

The drop is one new change, `DropFromBase`. Version 19's changes could do it in three (`Gaps`, `Trim`, `DropPage`), but a crash after the second would leave zeros
at the inherited version, which no fill replaces. And 0.2.0 would reserve room for those gaps for ever.

## Tests

`what_every_clone_has_replaced_is_freed_and_is_fetched_again_for_a_later_one` runs real processes, and fails without the fix.
The store's `bases/model.rs` checks every block of every clone and snapshot through writes, trims, new clones, moves and power cuts, and that exactly the needed extents are kept.

## Cost

It needs version 20. A MiB stays while any block of it is needed. A later clone copies what was dropped again.
A clone's write updates the bitmap, which was not timed. The planner still counts a clone with all of its base.

## What a tester of the fix found

No wrong read or leak came of rot, lost drives, a lagging replica, snapshots, reverts, nearly full nodes, power cuts or an upgrade. A salvage of a shrunken base was not tried. The planner still counts the whole base (H259).
