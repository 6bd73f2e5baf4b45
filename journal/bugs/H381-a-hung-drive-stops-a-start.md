# H381: a drive that hung kept its node from starting

## Status

Fixed.

## How it showed

A reviewer of the admitted limits found it by reading. With no spare node, the node's volumes stayed degraded, though its other drives worked (C20).

## Cause

A start waited with no limit for the opening of each drive, and for each operation on it.

## Fix

On a node with several drives, each of those runs on a thread of its own during a start (`store/drive/patience.rs`). After 15 s the start begins anew, and the drive counts as missing. A node that runs takes as long to ask for a write-off.
The call that hangs may yet write, and keeps the drive locked. So that path is not opened again until it has ended.

The limit is in the real drive, and not in the pool, which has no threads or clock. It also covers the opening, where a frozen file system hangs.

## Tests

`a_start_goes_on_without_a_drive_that_hangs`, on a frozen file system.

## Cost

A thread for each operation of a start. A node whose drives all hang now exits, as it does when all are missing.
