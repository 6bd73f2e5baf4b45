# W170: a rebuild forgets a migrating VM's last finished migration

**Status:** fixed.

## Problem

A tester who checked a record against every promise rebuilt the catalog during a VM's second migration. The first was then unknown, and a repeat of its `begin` and `finish` fenced the running guest (O6, A8). A log lists a migration as ended only when its grant is released, at the next one's `finish`. Until then only that grant's label has it, and the rebuild read one label: the latest.

From an old catalog, a repeat could also get 409. The rebuild gave an attachment a new id if it had migrated since, so the old rows seemed to be another VM's.

## Decision

A disk's past is its log's ended migrations, and the one that brought it to its host. The rebuild lists them all. An attachment keeps its id if the old row has any generation of that past. After more than eight migrations since the catalog's backup that can't be told, and a repeat from before the backup is refused, with no effect.

**Tests:** `rebuilds::a_rebuild_during_a_migration_keeps_the_one_before` and `rebuilds::a_migration_that_only_an_old_catalog_knows_can_be_repeated_after_a_rebuild`.

**Cost:** None.

## What a tester of the fix found

Each VM's last eight migrations kept their state through 12 rebuilds.
