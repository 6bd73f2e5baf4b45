# L278: a late backup of an old snapshot displaced newer ones

## How it showed

It was found while fixing [L275](L275-backups-of-given-snapshots.md). A snapshot is taken while the clock is ahead, and is backed up after a later one. Pruning then deletes the later one's backup (B15, C8).

## Cause

Only a backup that was already listed could be marked as misdated.

## Fix

A backup of a given snapshot marks itself, if it would sort after one of a later snapshot of its volumes. That missed [L290](L290-a-late-backup-that-is-cut-short.md) and [L291](L291-a-late-backup-after-one-of-0.2.0.md).

## Tests

`a_late_backup_of_a_snapshot_from_the_future_is_older_than_a_later_snapshots`

## Cost

One more listing, and as a rule one more manifest read, with `--snapshot`.
