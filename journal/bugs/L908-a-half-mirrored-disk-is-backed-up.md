# L908: a half-mirrored disk is backed up

## Status

Fixed.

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

## Tests

`a_half_copied_disk_is_not_snapshotted_at_version_20` and `the_guides_mirror_is_not_snapshotted_until_it_is_finished`.
