# W315: on full nodes, a trim that ends within a block can get ENOSPC

## Status

Open. It loses no data. Trims of whole blocks are never refused.

## How it showed

It is what is left of [H345](H345-a-clones-sector-trims-wedge-full-nodes.md) and [H346](H346-sector-trims-wedge-a-full-follower.md). C17 says that trims go on.

## Cause

A trimmed range reads as zeros, so the rest of the block must be stored anew, on two nodes. That takes room if a snapshot or a clone's base keeps the old block, or if one of the two has missed it.

## Fix

It is narrowed. From version 21 a disk is given a discard granularity of 4 KiB when it is attached, and QEMU's options have it. It is kept in the attachment and the volume's label, since a running guest's device must not change.
Linux takes it as a hint: `blkdiscard` still sends sectors. libvirt's XML lacks it, since before 9.7 it would fail validation. Block devices lack it too, since the kernel's NBD driver takes it from the sector's size.

A tester found a cure, which was not built. An edge could be logged as a mask of zeroed sectors over the old block. That would cost what a scattered trim costs, and need no data on a follower that has missed the block. It takes a new format, which every read and repair must know.

To skip the edge would leave data where zeros are promised. To store it once would put the block's other sectors at risk. To take the room anyway was H345.

## Tests

`trims_of_sectors_that_a_full_follower_lacks_succeed_without_snapshots` is expected to fail.
