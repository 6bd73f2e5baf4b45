# L401: a node that was restored in place passed for restarted

## Status

Fixed, at any version of the cluster. It is the first of the two copies that [L220](L220-a-restored-runtime-clears-an-old-disk.md) left.

## How it showed

`cp -a` put a node's `data` and `runtime` back from a copy that was taken while it ran. Beside a lagging peer and an absent one, a read gave data from before an acknowledged write, and `status` said ok.

## Cause

The bookmark's seal named its file's inode, which a copy in place keeps. So the old bookmark vouched for the old disk.

## Fix

The bookmark is in a System V segment, which no file system holds. The file in `runtime` has only a random number, and the segment counts only beside that very file.
A restore in place now finds the true position, so the node knows that its disk has gone back. Any other restore, or a lack of either part, is a reboot.

| Rejected | Why |
| --- | --- |
| The file's time of change, as a controller uses | Stores through a mapping change it at odd moments on a disk, and a system call for each commit costs too much. A file system's own rollback restores it |
| A second file that never changes, whose time of change is in the seal | A restore that skips unchanged files gets past it |
| Keeping 0.3.0's file beside the segment, so that a rollback is no reboot | A second copy of each store, only for an old program |

The kernel has 4,096 segments, and tests make thousands of clusters. So a node that makes a segment first removes those of its user and mount namespace whose files have gone.

The roster's note is replaced at each change, and a controller's is sealed by its time of change, so neither had this hole.

## Tests

`a_node_whose_files_are_all_restored_in_place_loses_nothing`, and the unit tests of `node/bookmark.rs`.

## Cost

None for a commit: it is the same store to memory. A rollback to 0.3.0 counts as a reboot, and so does each start in a fresh IPC namespace, as in a container.
A file that 0.3.0 wrote is believed once, so that the upgrade is no reboot. So a restore in place just before that first start still passes.

## What a tester of the fix found

No way past it. Seven restores were tried on real processes: in place by `cp` and by `tar`, by moving the very file back, of `data` alone, from a copy two runs old, with the next start in a new IPC namespace, and with a crash after that start.
Each read waited for the absent node, and then gave the write. 0.3.0 lost it in four of them.
A first version of that trial kept a hard link to the file, which made `cp` replace it, and so 0.3.0 passed too.
