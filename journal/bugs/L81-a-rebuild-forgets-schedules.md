# L81: a lost catalog ends scheduled backups, and nothing says so

The guides admitted it, and a reviewer of 0.2.0 showed it.

## How it showed

After a rebuild from an empty catalog, confirmed schedules and standbys were gone. `baton status` said nothing unless a worker ran.
A rebuild from an old catalog brought back that day's retention, by which workers then pruned.

## Cause

They were in the catalog alone.

## Fix

From version 20 [the nodes keep them](../what-a-rebuild-keeps.md). Those of 0.2.0 are deposited [as the upgrade is finalised](L140-finalising-returns-before-the-deposits.md).

Version 19 has no place for them. There a schedule from an old catalog goes on, but prunes nothing until it is set again. `baton status` warns if a schedule or a backup's snapshot
shows that backups were made, and names each forgotten standby.

## Tests

In `upgrade/standbys.rs`: `schedules_and_standbys_of_the_last_release_outlast_the_catalog_once_finalised`, `a_schedule_is_confirmed_by_a_majority_and_reaches_the_nodes_that_were_away`,
and `before_finalising_an_old_schedule_prunes_nothing_and_what_is_forgotten_is_told`.

## Cost

Setting or deleting a schedule needs a majority of the nodes. After a rebuild, every VM's backup is due at once.

## What a tester of the fix found

Schedules outlasted new authorities, absent and expelled nodes, and old catalogs. Finalising returned too early (L140), and a warning ended too soon (W201).

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). `a_schedule_outlasts_the_catalog_after_an_upgrade_from_19` tests it.
