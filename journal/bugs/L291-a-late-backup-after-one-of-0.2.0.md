# L291: a late backup displaces a newer one of release 0.2.0

## How it showed

A tester of backups found that [L278](L278-a-late-backup-from-the-future.md) remains if 0.2.0 backed up the later snapshot. `prune --keep-last 1` deletes that backup (B15, C8).

## Cause

`put_before_later` knew a volume by its identity, and 0.2.0 recorded none. Yet pruning joins the two backups into one series, by `follows`.

## Fix

The order goes by `follows` too. Once a later backup is found, so are 0.2.0's backups of that volume's name whose snapshots are numbered between the two.

If the cluster has none of the later snapshots, nothing ties their backups to the volume. Pruning then keeps both, and the dates say which is the newest.

## Tests

`a_late_backup_is_older_than_a_later_snapshots_that_has_no_identity`, `a_late_backup_goes_before_all_later_snapshots_that_have_no_identity`, and with 0.2.0 itself `a_late_backup_is_older_than_one_that_the_last_release_made_of_a_later_snapshot`.

## Cost

None.

## What a tester of the fix found

Repeated late backups sorted before those of 0.2.0.
