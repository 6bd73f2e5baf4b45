# H380: one volume keeps a node that lacks a drive down for all

## How it showed

**Open.** A reviewer of the admitted limits found it by reading. A node starts without a drive, and one of its volumes is not whole elsewhere, or it has a remnant. With no spare node, its other volumes stay degraded until an operator approves the write-off (C20).

## Cause

A write-off is for the whole node. To start without one would overwrite what the missing drive needs if it returns (C21).

## Fix

Its volumes no longer wait for it after a blackout ([T202](T202-two-blank-drives-hold-half-of-all-volumes.md)). To heal them, the node would have to keep what that drive needs, and start new replicas beside it.
[That needs a record of which shard owns what space](../answering-while-down.md#options), which the pool does not have.

## Tests

`a_node_with_an_emptied_drive_heals_those_of_its_volumes_that_are_whole_elsewhere`, which is expected to fail.
