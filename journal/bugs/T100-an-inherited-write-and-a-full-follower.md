# T100: a volume hangs when its target stops beside a follower with no room at all

**Fixed, but for writes that the follower's log can't hold.** It loses no data.

## How it showed

A scenario for [T43](T43-a-write-off-on-a-full-node.md) found it in the simulator. One follower was `Exhausted`, and the target stalled. The other follower was elected, and then answered no request, not even a read.
It was not tried on real processes.

## Cause

A new target does not know that the last writes in its log were committed. It can't [withdraw](../withdrawn-writes.md) them, since they may have been acknowledged, and it serves nothing until a second replica has them.
An exhausted follower dropped every write (`drop_if_full`), though its log still had room for some.

## Fix

An exhausted follower takes a write of an earlier epoch that its target has yet to commit, if its store has the spare slabs for that write and its homes. That is the measure by which it admits any batch of writes, and it leaves the emergency checkpoints theirs.

A tester then hung a volume on real processes with a write of 4 KiB, since trims of sectors had had the follower's last spare slab. So up to 256 KiB at a time now need no spare slab, while the store still has what it keeps for its homes and its emergency checkpoints.

## What is left

If those writes need more than that, the volume waits until the old target returns or the follower gets room. To count a follower that has not stored them would leave a write that may never have been acknowledged with one copy.
A tester of room showed that short writes on many volumes are enough. With 4 KiB in flight on each, 5 of 12 volumes hung. From reading, each takes a new unit, so the first few use what the store keeps for its homes.
[H215](H215-reboot-beside-full-followers.md) and [H216](H216-restart-beside-a-full-and-a-dead-follower.md) wait for the same reason.
To keep room for all that can be in flight was considered, and not built. Nothing bounds that over all of a node's volumes, so each target would need credit from a follower that it sends no writes.

## Tests

`a_target_is_replaced_beside_an_exhausted_follower_after_a_short_write` fails under all eight seeds without the fix. `…_after_a_long_write` and `a_target_is_replaced_after_a_short_write_though_trims_have_had_a_followers_last_room` fail without its second part.
`a_target_is_replaced_after_more_writes_than_a_full_follower_can_hold` is expected to fail.

## Cost

No format or message has changed. At a change of target, an exhausted node may take the writes that were then in flight.

## A redesign

One [was modelled, and not built](../two-models-of-old-hangs.md).
