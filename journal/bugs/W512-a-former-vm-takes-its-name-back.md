# W512: a former VM, restored on another cluster, takes its name back

## Status

Fixed, and never released. It was of [W451](W451-a-restore-takes-a-namesake.md)'s kind.

## How it showed

In one of about seventy [stories](../backup-stories.md). A cluster replaces a VM by another of the same name, and backs both up. A second cluster restores the former by its id, and backs it up to the same repository. A restore by name on the first cluster then gives the former VM, and exits with 0.

## Cause

A restored VM followed all the backups that its name had at the time, so that going back to an older one counted as the newest. Nothing asked whether those were of the VM that was restored.

## Fix

A restore by id follows only the backups of its own volumes. The two clusters' backups are then rivals, and a restore by name is refused.

## Tests

`a_restore_by_name_is_not_given_a_former_vm_that_another_cluster_has_restored_by_id`, which failed before the fix.
