# L291: a late backup displaces a newer one of release 0.2.0

## How it showed

A tester of backups found that [L278](L278-a-late-backup-from-the-future.md) remains if 0.2.0 backed up the later snapshot. `prune --keep-last 1` deletes that backup (B15, C8).

## Cause

`put_before_later` knows a volume by its identity, and 0.2.0 recorded none. Yet pruning joins the two backups into one series, by `follows`.

## Tests

`a_late_backup_is_older_than_a_later_snapshots_that_has_no_identity`
