# H216: a volume hangs if its target restarts just as one follower fills, while the other is down

## Status

Open. It loses no data.

## How it showed

The author of [H160](H160-two-full-followers.md)'s fix found it by reasoning, and the simulator shows it.

## Cause

The target restarts before it has [withdrawn](../withdrawn-writes.md) a write that the full follower can't take. The write is then of an earlier epoch, and the follower that is down may have helped to commit it.
So it can be neither dropped nor committed until that one returns, or the full one has room.

## Fix

None was built. To drop the write could lose a confirmed one. The full follower would need room kept for it, as in [H215](H215-reboot-beside-full-followers.md).

## Tests

`writes_that_overfill_a_lone_follower_are_answered_though_the_target_restarts_at_once` is expected to fail.
Since [W397](W397-a-burst-exhausts-the-followers.md)'s fix the write is withdrawn at the next heartbeat, so the same story passes with a restart after 900 ms.

## A redesign

One [was modelled, and not built](../two-models-of-old-hangs.md).
