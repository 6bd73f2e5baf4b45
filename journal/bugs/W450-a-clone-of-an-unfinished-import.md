# W450: what a killed import had left could be cloned

## How it showed

An import was killed outright. A snapshot of its volume, and a clone of that, were made with no error, and had half an image.

## Cause

That of [L400](L400-a-backup-of-an-unfinished-restore.md).

## Fix

The same. `import --snapshots` must snapshot its own volume, so it gives its name as the snapshot's `creator`. An import that sets no mark gives none, and is let take those whose names begin with the volume's and a dot.

## Tests

`what_a_killed_restore_or_import_has_left_can_only_be_deleted`, and `a_restore_or_an_import_that_sets_no_mark_is_known_by_its_name`.

## Cost

None beyond L400's.

## What a tester of the fix found

No clone of a half-filled volume in over a hundred [stories](../backup-stories.md), with kills and lost catalogs at each call.
