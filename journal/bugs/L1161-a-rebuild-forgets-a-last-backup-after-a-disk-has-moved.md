# L1161: a rebuild forgets a last backup after a disk has moved

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A VM gave a disk to another, and was backed up without it. Later it wrote and stopped, and the catalog was rebuilt. No last backup was made, and `status` was ok. 0.4.0 loses it too, by L906.

## Cause

The moved disk's label still names its last VM, with the same generation as the labels of the stop. `rebuilt_jobs` (`control/src/backups/stopped.rs`) puts that volume in the job, and `is_whole` then says that the VM is gone.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Leave out volumes that are attached to another VM.

## Test

The case [`rebuild_after_a_moved_disk`](../../crates/baton/tests/cases/rebuild_after_a_moved_disk.sh) is expected to fail.
