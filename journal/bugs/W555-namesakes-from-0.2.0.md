# W555: a restore by name takes a namesake from before clusters were recorded

## Status

Open. 0.3.0 has it too.

## How it showed

It is what the fix of [W451](W451-a-restore-takes-a-namesake.md) left. Two clusters have backed up one name to one repository. The earlier one's backups are all from 0.2.0, and the later one's first is from 0.2.0 or 0.3.0.
A restore by name gives the later one's VM, and exits with 0 (D6).

## Cause

Backups of 0.2.0 name no cluster. They count as one cluster's, and as that of the backup that 0.3.0 made next: see [the order of backups](../order-of-backups.md).

## Fix

None yet. To doubt every such backup that no link ties to a later one would end it, but most old repositories would then need an id.

## Tests

`no_date_decides_against_a_cluster_whose_backups_are_all_of_the_second_release` shows it.
