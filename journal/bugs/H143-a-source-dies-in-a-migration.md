# H143: a source that dies in a migration can't be detached first

## How it showed

A tester of Cinder killed a source that had written during a live migration. Its attachment's deletion got 503 (O12).

## Cause

Nothing can say whether the destination's copy is stale, and the refusal guards a write (L75).

## Fix

None. An abort would be safe for the data, but would stop a guest that has arrived. Deleting the destination's attachments first works, and the guide now says so.

## Tests

`test_a_source_that_has_died_in_a_migration_is_detached`, which is expected to fail.
