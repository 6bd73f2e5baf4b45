# L907: a stopped VM's backup lacks a disk

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A stopped VM had a volume of its own name, and no backup yet. `backup create` took that volume for the whole VM. Or the catalog was rebuilt while a VM gave up its disks, and its last backup lacked the first to go. Both restored with no warning.

## Cause

Only an earlier backup could tell of a stopped VM's other disks. And a rebuild forgot which VM a volume had left, so that it counted as nobody's.

## Fix

`backup create` asks the cluster which volumes have last left a VM of that name, and refuses if there are others. With `--snapshot`, the manifest lists them, and a restore warns.

From version 22 a rebuild keeps each volume's last VM. A volume that names none is the VM's if the last backup has that very volume, or if it is a restore of it.

Where a rebuild has left a detached volume's last owner unknown, its first backup is refused. The way on is to attach the VM, or to give `--snapshot`.

## What it cost

A search of the volumes for each backup of a detached volume.

A volume that was only imported before a rebuild is refused too, since its log looks the same.

## Tests

`a_volume_does_not_pass_for_a_stopped_vm_that_was_never_backed_up`, and `a_stopped_vms_whole_last_backup_is_owed_after_a_rebuild_and_only_once`.

For version 21, `a_volume_does_not_pass_for_a_stopped_vm_that_a_rebuild_has_forgotten`.
