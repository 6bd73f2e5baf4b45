# L77: after a rebuild from an old catalog, a promoted standby follows again

A tester of backups found it.

## How it showed

A standby was promoted, and its VM wrote. The catalog was restored from an earlier copy, and rebuilt. The follower then replaced the volume, or `standby delete` deleted it.
With a copy that was only one update old, the standby named a snapshot that was gone, and could not be promoted.

## Cause

Only the catalog had a standby's record. A rebuild kept the old row, and `baton standby` trusted it.

## Fix

- From version 20 [the nodes keep each record](../what-a-rebuild-keeps.md), and a rebuild takes it from them.
- Before that, a rebuild makes the record anew from the attachment and the snapshot that its volumes have. With neither, it has been promoted. If the logs can't tell, it is forgotten, and its volumes stay.
- `baton standby` reverts and deletes nothing once a VM may have had a volume since its last update. That also covers a row which 0.2.0's rebuild has brought back.

## Tests

In `upgrade/standbys.rs`: `a_promotion_outlasts_an_old_catalog`, the same `_before_finalising`, `a_standby_goes_on_from_its_last_update_after_an_old_catalog`,
and `a_record_that_the_last_release_has_brought_back_destroys_nothing`.

## Cost

A standby's every change needs a majority of the nodes. Version 20 has a new command, table and folder. Before finalising, the first update after a rebuild may write everything.
A standby whose volumes were detached by hand and tried in a VM is no longer reverted in silence.

## What a tester of the fix found

Promotions outlasted old catalogs, an expulsion and repeated rebuilds. At version 19 an idle VM's standby was forgotten (H171).
