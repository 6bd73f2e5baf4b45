# L40: a stale tombstone erased a volume that was in use

## Status

Its fix is replaced by [whole rebuilds](../whole-rebuilds.md).

## How it showed

Only one node heard of a deletion. The catalog was lost, and rebuilt while that node was down, so the volume came back (W17). A VM then wrote to it.
When the node returned, the volume stayed degraded, and the next rebuild erased it. The author found it by reading the fix of W17, and showed it with a script.

## Cause

A tombstone was final, and any one outweighed the other nodes. Nothing compared a returning node's tombstones with the catalog.

## Fix

When a node that missed a rebuild returns, its shards forget the deletions of volumes that the catalog has. The tombstone is lowered to the volume's last member, so the erased replica's id stays barred.
If a second rebuild comes first, it passes over a tombstone whose volume has had an attachment, a snapshot or a pin in an era after its own (at first its node's: see [L45](L45-undated-tombstones.md)). That tombstone is then cleared in the same way.

A snapshot that came back was still deleted by a later rebuild that found its tombstone, until L45.

## Tests

`a_volume_that_came_back_heals…`, `a_rebuild_erases_no_volume_in_use…` and `a_tombstone_counts_unless…`.

## Cost

A new command, a new kind of record in the store's log and a new field in a row, all in version 18. The leader reads all volumes' names once when such a node returns.
A volume that came back stays until it is deleted again, and the leader logs it.

## Review

A tester reran the first script, which passes, and so does a node that simply returns. Four deletions of a used volume, heard by one node after a rebuild, stayed deleted through the next. **Broken (L45):** the volume in use is still erased if the node with the tombstone returns while the volume has no majority, or sat out the first rebuild with an empty folder. Its mark then catches up and its tombstone stays. A snapshot that came back is erased by a later rebuild too, with no note, even while it is exported.
