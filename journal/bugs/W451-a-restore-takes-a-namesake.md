# W451: a restore by name gave another cluster's VM

## Status

Fixed, with [W555](W555-namesakes-from-0.2.0.md).

## How it showed

Two clusters had each backed up a VM named `db` to one repository, once. The first restored `db`, got the second's disk, and exited with 0 (D6).

## Cause

A name was in doubt only once the clusters had taken turns, since nothing told a namesake from a failover.

## Fix

A restored volume's label now does: see [the order of backups](../order-of-backups.md). Any other cluster's backup that neither follows nor is followed makes a restore need an id. The backup itself is made, and warns.

## Tests

`a_restore_by_name_takes_no_other_clusters_vm_until_that_is_said_to_supersede_it`, and the backup crate's `tests::order`.

## Cost

A failover from before version 21 looks like a namesake, until one backup is made with `--supersedes`.

## What a tester found

A backup on the standby's cluster took its stale volume for the VM, which put the name in doubt. A standby is no longer backed up to the repository that it follows.
