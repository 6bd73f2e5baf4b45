# K17: writes and trims between snapshots take a node's memory, and next to none of its room

## How it showed

The author of [K8](K8-trims-of-an-empty-volume.md)'s fix suspected it by reading, and a test then showed it. A volume of 1 GiB had each MiB written and trimmed after each of 128 snapshots.
That left 131,072 rows, about 35 MiB of memory, on a node of 256 MiB that said it had ample room.

## Cause

Each layer keeps a row for the trim, even when it has no data. A row takes about 280 bytes of memory, and counted for 512 of the capacity. So a node would need over half as much memory as it has disk before it refused anything.
Trims alone did the same, with one block of each written MiB after each snapshot.

## Fix

A node counts as holding at least one unit, 64 KiB, for each row that snapshots have added beyond an extent's first. So it is full when those take as much memory as scattered writes could have.
It then refuses writes and snapshots, and deleting snapshots cures it. It is the greater of two sums, and not an addition, so a node whose rows mostly have data sees no change.

Dropping such rows was rejected. A replica that has the write and missed the trim needs the row, in just that layer, to be repaired.

What is left is bounded by the volumes' sizes: two rows for each MiB.

## Test

`writes_and_trims_between_snapshots_take_no_more_memory_than_scattered_writes_could`, which fails without the fix.

## Cost

A node can be full of such rows, and its `used` bytes then show them. The same writes without the trims would have filled it as soon.

## Review

A tester ran 237 rounds of writes and trims between snapshots, with reverts, deletions and nodes killed. The nodes became full and refused writes, deleting snapshots cured that, and every read was right. With the volume deleted, `used` came back to zero.
