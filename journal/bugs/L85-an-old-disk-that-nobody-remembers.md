# L85: an old disk that nobody remembers begins a second history

## Status

Fixed, in every version of the cluster.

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

The catalog now [vouches for each volume](../witnesses-that-go-back.md), and needs no mark for that. The replica's shard names the volume in its report.
A controller asks the shards where the catalog has it how far it has come. The replica goes on only once a copy that it hears has applied as much.
It gets no answer if the volume is deleted or has left its shard, or while a node on which it is placed is silent.

## Tests

`an_old_disk_that_nobody_remembers…`, in `forgotten_marks.rs`, at versions 18 and 20. In `an_old_disk_that_is_still_placed…` the volume has kept the old disk's node.

## Cost

A reboot beside a voter whose disk was replaced waits for up to one more report, a second. If the volume is being moved to a node that is down, it waits for that node, or for `trust-disks`.
The question and its answer use two fields that were unused. A controller of 0.2.0 gives no answer, so its word for the disk still stands for every volume.

## What a tester of the fix found

Reboots beside an emptied or old disk served within 2 s, with 3,000 volumes, in a move, and with mixed releases. The exception is T80. The two histories were not run on real processes.
