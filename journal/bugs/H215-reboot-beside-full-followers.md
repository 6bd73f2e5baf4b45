# H215: a volume hangs if its target and a follower reboot just as both followers fill

## Status

Open. It loses no data.

## How it showed

A tester of the fixes set up [H160](H160-two-full-followers.md), and rebooted the target and one or both followers before the write was withdrawn. In three runs of three, writes, reads and trims had no answer in 30 s.
`status` said that there was no majority and offered a salvage, though all nodes were up. Trimming other volumes ended it. Plain restarts don't show it, nor do reboots of the followers alone.

## Cause

A rebooted follower is in doubt until its log is as long as the longest. That is the target's, and ends in a write that the follower has no room for. Until then it neither stands nor backs a shorter log.
The write is of an earlier epoch, so the target can't drop it. It stands aside, nobody else is elected, and it wins again.

## Fix

Two cures were considered, and neither was built:

- End the doubt without the write. But the follower's disk may have forgotten that it acknowledged it, and the target that it committed it. That could lose a confirmed write.
- Let a follower in doubt take such writes out of its logs' reserve. But nothing bounds them by that reserve, they keep the room once they are applied, and the trims that make room need it.

## Tests

`writes_that_overfill_both_followers_are_answered_though_all_nodes_reboot_at_once` is expected to fail.
Since [W397](W397-a-burst-exhausts-the-followers.md)'s fix the write is withdrawn at the next heartbeat, so the same story passes with a reboot after 900 ms.

## A redesign

One [was modelled, and not built](../two-models-of-old-hangs.md).
