# W36: after a rebuild, a repeated migration or attachment succeeded with no exports

## How it showed

A reviewer of W17's fix rebuilt the catalog while both hosts of a migration were away, and repeated the two calls. Each got 200, with no path for the VM's disks.

## Cause

A rebuild learns the paths from the hosts. Only connections had been made to wait for one.

## Fix

Both calls get 503 until the host has said its path.

## Test

`a_repeated_migration_or_attachment_is_not_answered_without_its_exports_after_a_rebuild`

## Cost

None.

## Review

By reading only. Both repeats get 503 while a path is unknown. Nothing was found.
