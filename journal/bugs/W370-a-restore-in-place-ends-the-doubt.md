# W370: a restore in place makes a shared name look unshared

## How it showed

A tester of backups found it. Clusters A and B take turns at backing up one name. A restores its VM in place, and backs it up. B's restore with no id then gives A's data, and exits with 0 (D6).

## Cause

Restored volumes are new ones. `finds_namesake` answers no if no listed backup shares a volume with the new one.

## Tests

`a_name_stays_in_doubt_after_a_restore_in_place`
