# H96: a rebuild lists a deleted volume, after both disks with its deletion are lost

## Status

Fixed if a node outside the volume's placement saves the tombstone within half a second. Otherwise the deletion is confirmed on two disks, as a write is.
By reading, so it is if that node is the source of a move, and one of the two that logged it. On three nodes the rebuild is refused. It counted as a wrong answer.

## How it showed

The simulator's seed 5024534 ends with "v1007 is back: Stranded".

1. Nodes 0 and 2 commit the volume's deletion. Node 1 misses it.
2. Node 1 hears that node 2's replica is gone, and logs a change of members without it. That can't commit.
3. Node 2's disk goes back to before the deletion.
4. A trial rebuild of the catalog expels node 0. It finds only node 1's copy, which has no majority.

## Cause

A probe showed that only node 0 still had a tombstone, and that the same rebuild with node 0 leaves the volume out. So no disk that the rebuild asked had the deletion.

`judge_deletions` meant to excuse that: a deletion can be lost with a disk that had it, and one more fault. But it looked for the harmed node among the copy's latest members, from which step 2 took node 2.

## Options

We had the judge also excuse a harmed node of the copy's placement, and undid that. A tester of the change showed that it could hide a deletion confirmed on too few disks.
No rebuild can know better from those disks.

## Fix

Before a volume's deletion is confirmed, [two nodes outside its placement](../witnesses-that-go-back.md) are sent a tombstone, and the call waits for one, for up to half a second. So three disks have it, and any two can be lost.
The command is that of version 18, so this needs no finalising.

With no fourth node up, only two disks can have a deletion that the third node misses. Without those, every byte is as if the volume had never been deleted.
[L145](L145-a-rebuild-expels-the-last-whole-copy.md)'s fix already refuses that expulsion without `--accept-data-loss`. On three nodes the report now also says that a deletion may be undone.

The judge notes each disk that gets a deletion before it is confirmed. It demands two logs, and a spare's tombstone unless there has been a fault in the last 2 s. It excuses only the loss of them all. That excuse can't go, for the reason above.

## Tests

`a_deleted_volume_stays_deleted_though_both_disks_that_logged_that_are_lost`, in the simulator and on real processes. `with_no_spare_witness…` has three nodes. `a_deletion_that_no_spare_is_told_of_is_caught` takes the fix out.

## Cost

A deletion waits for one more flush, and leaves 12 bytes on each of two more shards for good. A node that is emptied is not sent them again.
A snapshot's deletion gets none, since backups make thousands a day. It is as safe as a write.

## What a tester of the fix found

The volume stayed deleted with an old or an emptied disk. It came back under `--accept-data-loss` when the spare was paused during the deletion, and then died.
