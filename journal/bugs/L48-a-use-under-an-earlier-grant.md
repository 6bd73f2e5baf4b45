# L48: a stale tombstone erased what was in use under a grant from before it

## Status

Its fix is replaced by [whole rebuilds](../whole-rebuilds.md).

## How it showed

A host was away while its volume was detached and deleted, and only one node heard of that. A rebuild brought back the volume and its attachment, and the guest went on writing. The next rebuild erased it. So it did an exported snapshot.
A tester found it, trying to break the fix of [L45](L45-undated-tombstones.md).

## Cause

Only calls left their era in the log, and a guest that goes on makes none.

## Fix

A rebuild labels each volume that it finds attached, and each snapshot that it finds exported, as used in its era. It does so before it ends. The reconciler does it for a volume that has no majority until later.

The tester also showed that a snapshot which was cloned through one disk lost its others, in a rebuild that missed that one. A clone or a revert now labels every disk that answers within a second.

## Tests

`no_stale_deletion_erases_what_is_in_use_under_a_grant_from_before_it` and `a_snapshot_that_came_back_and_was_cloned_loses_no_disk…`.

## Cost

One commit for each such volume in a rebuild. One that came back while attached stays until it is deleted again, even if its deletion had been confirmed and the rebuild was incomplete.

## Review

A tester reran its four cases, which pass. An attachment and an export of two disks also outlasted incomplete rebuilds that missed one disk or its majority, and once they were deleted another rebuild brought nothing back.
