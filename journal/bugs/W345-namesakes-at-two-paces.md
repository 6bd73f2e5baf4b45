# W345: a restore gave another cluster's VM, if the two backed up at different paces

## How it showed

A tester of L231's fix had one cluster back up `vm` 24 times between two backups by another. A restore with no id was not refused, and gave the other's data (D6).

## Cause

A backup found its own last one only as the base for its changes. That must be among the last 16, and still have its snapshot.

## Fix

It looks for its volumes' identities among all of the name's backups.

## Tests

`a_name_is_in_doubt_however_long_the_other_clusters_turn_was`

## Cost

The first backup of a VM whose volumes are all new reads every manifest of that name.
