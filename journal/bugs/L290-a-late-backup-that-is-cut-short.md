# L290: a late backup that is cut short displaces a newer one

## How it showed

A tester of backups found it beside [L278](L278-a-late-backup-from-the-future.md). A snapshot that is dated in the future is backed up after a later one, and the command is killed between its manifest and its marker. It is repeated, and exits with 0. `prune --keep-last 1` keeps only the backup that was cut short (B15, C8).

## Cause

The marker is written after the manifest. The repeat passes over its twin, and marks only itself. Pruning trusts the order.

## Tests

`a_repeat_puts_a_late_backup_that_was_cut_short_in_its_place`
