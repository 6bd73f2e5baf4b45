# L290: a late backup that is cut short displaces a newer one

## How it showed

A tester of backups found it beside [L278](L278-a-late-backup-from-the-future.md). A snapshot that is dated in the future is backed up after a later one, and the command is killed between its manifest and its marker. It is repeated, and exits with 0. `prune --keep-last 1` keeps only the backup that was cut short (B15, C8).

## Cause

The marker was written after the manifest. The repeat passed over its twin, and marked only itself. Pruning trusts the order.

## Fix

The marker is stored before the manifest, so the backup is never listed out of its place. A sweep leaves markers alone while a backup has a hold.
The order is looked at again afterwards, for backups that were listed meanwhile. A repeat also marks its twins, and keeps a place that one of them has.

## Tests

`a_repeat_puts_a_late_backup_that_was_cut_short_in_its_place`, and `a_late_backup_is_never_the_newest_wherever_it_is_swept_and_cut_short`.

## Cost

One more listing, and as a rule one more manifest read, with `--snapshot`.

## What a tester of the fix found

Fifteen kills at the manifest misordered nothing. Without the fix, thirteen did.
