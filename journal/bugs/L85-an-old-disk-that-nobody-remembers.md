# L85: an old disk that nobody remembers begins a second history

## Status

Open. No fix has been tried.

## How it showed

The review of 0.2.0 found it by reading. The simulator shows it:

1. Node 2 goes down, and node 1's disk is copied. A write follows.
2. The volume moves off nodes 0, 1 and 2. Node 0 and the three new nodes are then emptied in turn, and rebuilt.
3. Node 2 returns, and node 1 does with the copy. The catalog is lost and rebuilt, and the new nodes are cut off before the leftovers are erased.

Nodes 1 and 2 elect a target that lacks the write, and add a member whose id the true history has used. The simulator stops there.
A host that knows only the first nodes could read old data from them, and write what is later erased. It has not been run on real processes.

## Cause

A replica in doubt takes a peer's new disk for an answer once the catalog has vouched for its own (`Doubt::have_voters_answered`).
A catalog that has no mark of a disk vouches for it all the same.

## Fix

Untried: let the catalog vouch for each volume and not for the disk, by saying that the replica is still placed there. A rebuild does find the latest placement.
That needs a new message, and would end [L120](L120-a-rebuild-keeps-the-wrong-mark.md) too.

## Tests

`an_old_disk_that_nobody_remembers…`, in `forgotten_marks.rs`. The same story passes if the catalog is kept, or if only node 0 is emptied.
