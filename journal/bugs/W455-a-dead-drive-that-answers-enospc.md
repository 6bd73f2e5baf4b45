# W455: a dead drive that answers ENOSPC stays active

Fixed.

## How it showed

A block device's size fell to 0, as a dead NVMe drive's can. Its writes got ENOSPC. It stayed `active` and could not be removed, health was ok, and `can-stop` cleared another node.

## Cause

A write's ENOSPC was not counted as an error, on any drive. A durable write that got it even counted as a flush that had succeeded, which cleared the suspicion that failed reads had raised.

## Options

| Option | Verdict |
| --- | --- |
| Compare a block device's size with its label's | It misses a device on a thin pool that is full, whose size stays. |
| Count it on block devices alone | A folder on such a pool is as unable to write, and XFS passes that ENOSPC on. |
| Count it wherever the store already had the room | Chosen. |

## Fix

Every write goes to room that the store has taken before, so its ENOSPC is an error like EIO. The drive is then `failing`, gets no new data, and is written off if that lasts and its volumes are whole elsewhere.
A folder has two exceptions. The blocks of its header take their room when they are first written. And a file system that says that it is full may copy on write.
The first fix lacked the second, and blamed the drive of a node that was only out of space.

A folder that refuses *more* room is still only full. `status` now names it, even if its file system claims to have room, as under a quota. It also says when a failing drive answers ENOSPC.

## Tests

`a_drive_that_answers_its_writes_with_enospc_is_failing`, and `a_file_system_that_refuses_more_room_is_named_and_is_not_failing`.

## What a tester found

On a loop device whose size fell to 0 under load, the drive was given up. Nothing further was tried.
