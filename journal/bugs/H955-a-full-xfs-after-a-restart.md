# H955: on a full XFS, a restarted node never committed again

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

Nodes with `preallocate` had XFS disks to themselves, and held 1 MiB. After a rolling restart none committed. Guests that filled such disks did the same.

## Cause

After a restart a node asks anew for the room of each free slab. XFS reserves the whole length of a `fallocate` before it looks at the file, and so refuses room that the file has. Each slab was then taken for a hole.

## Fix

When `fallocate` is refused for lack of room, `FIEMAP` says whether the whole range is allocated, within the file's length, and shared with no other file. If so, the call has succeeded.
A slab that has its room is so never refused, and none needs bringing back.

## What it cost

Nothing until a call is refused.

## Tests

`a_full_xfs_grants_the_room_that_a_drive_has_and_none_that_it_lacks_or_shares` and `a_store_that_is_restarted_on_a_full_xfs_goes_on_committing` fail without the fix.
Six tests of room in `space.rs` run both in memory and on XFS. Of those, `a_store_on_a_full_disk_restarts…` failed on XFS when the bug was put back by hand. The rest need a drive that they can slow down or look into.
