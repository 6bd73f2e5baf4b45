# L908: a half-mirrored disk is backed up

## Status

Fixed for `move-in` and for the guide's recipe.

## Who found it

An independent tester.

## How it showed

At version 20, with a default schedule, a guest's only backup was taken while `move-in` was copying its disk. The guide's recipe for plain QEMU had the same gap at any version.

## Cause

Before version 21 only a restore or an import could mark a volume as unfinished, and no VM could attach such a volume. So `move-in` set no mark. The recipe had no command that sets one.

## Fix

Before version 21 the creator is an import's name that is made from the VM's, and that VM alone may attach the volume. Older controllers read the mark as an import's, so it survives a rollback.
`volume create --unfinished-for VM` sets the mark for the recipe.

## What it cost

At version 20, `move-in` needs controllers of this release. An older one refuses the attachment, and the command deletes its volumes.

## What is left

A mirror that is begun by hand, to a volume with no mark, is backed up half done. Baton sees an attached volume that gets writes, as it does for a guest that installs itself. Only QEMU knows of the job, and no agent has a plain QEMU's monitor.
To hold back the first backup of each new volume would only move the window, and delay every other VM's.

## Tests

`a_half_copied_disk_is_not_snapshotted_at_version_20` and `the_guides_mirror_is_not_snapshotted_until_it_is_finished`.

For what is left, `a_half_mirrored_disk_that_nobody_has_marked_is_not_backed_up` is expected to fail.
