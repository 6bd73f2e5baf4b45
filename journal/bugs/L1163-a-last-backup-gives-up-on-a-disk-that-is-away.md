# L1163: a last backup gives up on a disk that is away

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

Two nodes of a VM's data disk were down for a minute, and the VM was stopped one disk at a time. The backup between the calls left that disk out, and so did the last one. The nodes returned, no backup followed, and `status` was ok. A restore by name was refused from then on. A plain `remove-disk` did the same, if the nodes failed before a worker got to it. 0.4.0 loses those writes too, by L906.

## Cause

The backup in between notes the disk as unplugged, though it lacks it. `Members::add` (`baton/src/backups/membership.rs`) then no longer insists on it, and the job has dropped it too.

## Fix

A stopped VM's last backup insists on each disk whose last writes the previous backup lacks. It fails, `status` says so, and it is tried again every 15 s, not every 5 minutes.

A manifest notes whether any backup has an unplugged disk's last writes. Until one has, the disk stays in a running VM's backups, however long it is away. After the first hour it is listed in `never_included`, so that it stops neither standbys nor restores by name.

## What it cost

While that disk is unavailable and not deleted, the other disks get no last backup either.

## Tests

The unit test `a_last_backup_insists_on_a_disk_whose_last_writes_are_in_none`, and the case [`last_backup_gives_up_on_a_disk`](../../crates/baton/tests/cases/last_backup_gives_up_on_a_disk.sh).

For a running VM, `an_unplugged_disk_stays_until_a_backup_has_it_and_is_named_after_that`.
