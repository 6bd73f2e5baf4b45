# W1: an incomplete rebuild took disks from running VMs, and a migration split them

## Status

Its fix is replaced by [whole rebuilds](../whole-rebuilds.md).

## How it showed

A VM's second disk was on absent nodes. After `--accept-incomplete` its host was sent an export without that disk, and closed it. A migration then moved only the first.

The review that made the list found it.

## Cause

An export replaces a host's whole list, and the rebuilt attachment had only the disks that were found. Nothing recorded that it might have more.

## Fix

Hosts say which attachment each export is for. An incomplete rebuild marks an attachment as partial if its host, or its destination, exports a disk that was missed, or does not answer.
No update is sent for a partial attachment. A migration, a switch, a finish and any change of its disks get 409. An abort and a detach work.

## Tests

`an_incomplete_rebuild_takes_no_disk…`, `a_vm_does_not_move_without_the_disk…` and `a_vm_that_an_incomplete_rebuild_knows_in_part…`.

## Cost

Such a VM can't be migrated, even off a dead host, until a later rebuild. It can be detached and attached afresh. One more field in a message and in a row.

## Review

By reading: updates, new limits, changes of disks and connections, and each step of a migration heed the mark. Nothing was found.
