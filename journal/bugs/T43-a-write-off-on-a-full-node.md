# T43: a write waits beside a stalled node and one with no room at all

## How it showed

In the simulator's seed 4034994, a write waited for over 10 s. It took three faults: one node's drive had died, its other drives had no byte free, and a second node then stalled.

## Cause

The target logged the write just before it missed the stalled node. A full node keeps some room for such writes. But the dead drive was written off just then, and the node reported no room at all from that moment.
A write that is in the log may yet commit, so it can't be refused either. It waited until the stalled node returned, or the full one got room.

## Fix

That of [H160](H160-two-full-followers.md): the target [withdraws the write](../withdrawn-writes.md), which then gets ENOSPC. If the node that stalls is the target itself, the wait has another cause, which is [T100](T100-an-inherited-write-and-a-full-follower.md).

## Tests

`a_write_is_answered_though_a_full_node_writes_off_a_drive_as_a_follower_stalls`. The write-off leaves no room under three of its eight seeds, and all three fail without the withdrawal.

The seed has re-rolled. `a_write_ends_beside_a_stalled_node_and_a_full_one_that_loses_a_drive` still runs it, and must pass.

## What went wrong

The first scenario failed under six seeds, but for another reason. The full node's replica had begun again and had no vote yet, so the stall left no majority.
