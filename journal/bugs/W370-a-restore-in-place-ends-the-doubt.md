# W370: a restore in place makes a shared name look unshared

## How it showed

A tester of backups found it. Clusters A and B take turns at backing up one name. A restores its VM in place, and backs it up. B's restore with no id then gives A's data, and exits with 0 (D6).

## Cause

Restored volumes are new ones. `finds_namesake` answered no if no listed backup shared a volume with the new one.

## Fix

A backup whose volumes are all new is in doubt if the newest before it is. A VM that fails over and comes back still raises none.

## Tests

`a_name_stays_in_doubt_after_a_restore_in_place`. `a_failover_does_not_bring_back_a_doubt_that_has_ended` guards the other side.

## Cost

While a name is in doubt, such a backup reads some manifests twice.

## What a tester of the fix found

The doubt outlasted restores and pruning, and a failback raised none.
