# L1161: a rebuild forgets a last backup after a disk has moved

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A VM gave a disk to another, and was backed up without it. Later it wrote and stopped, and the catalog was rebuilt. No last backup was made, and `status` was ok. 0.4.0 loses it too, by L906.

## Cause

The moved disk's label still names its last VM, with the same generation as the labels of the stop. `rebuilt_jobs` (`control/src/backups/stopped.rs`) puts that volume in the job, and `is_whole` then says that the VM is gone.

## Fix

A rebuilt job does not know which volumes its VM had at its stop, so it backs up whatever is still the VM's. See L1162.

## What it cost

After a rebuild, a VM that is partly deleted may get a last backup of the rest.

## Tests

The unit test `a_vm_has_lost_only_a_volume_that_it_is_known_to_have_had_at_its_stop`, and the case [`rebuild_after_a_moved_disk`](../../crates/baton/tests/cases/rebuild_after_a_moved_disk.sh).
