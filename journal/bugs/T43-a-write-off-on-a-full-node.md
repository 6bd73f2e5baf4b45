# T43: a write waits beside a stalled node and one with no room at all

This bug is open.

## How it showed

In the simulator's seed 4034994, a write waited for over 10 s. It took three faults: one node's drive had died, its other drives had no byte free, and a second node then stalled.

## Cause

The target logged the write just before it missed the stalled node. A full node keeps some room for such writes. But the dead drive was written off just then, and the node reported no room at all from that moment.
A write that is in the log may yet commit, so it can't be refused either. It waits until the stalled node returns, or the full one gets room.

## Options

None was tried. A node would have to keep that room on each of its drives. Like [T15](T15-a-failing-drive-on-every-full-node.md), it does not arise on a node with room for the loss of a drive.

## Tests

`a_write_ends_beside_a_stalled_node_and_a_full_one_that_loses_a_drive` runs the seed, which a later change may re-roll.
