# W257: a rebuild gave back a disk that had been set aside

A tester of the fix of H146 found it.

## How it showed

An unplug got 503, the VM migrated, and the catalog was lost. The repeated unplug then got 200 while the old host kept the disk, or 409 (A8, O6).

## Cause

Only a migration under way showed a rebuild that a disk had been left behind.

## Fix

A finished one does too.

## Tests

`a_disk_that_a_finished_migration_has_left_behind_goes_on_leaving`.

## Cost

None.

## What a tester of the fix found

A tester who had fifteen minutes for this and eleven other fixes could not break it on real processes.
