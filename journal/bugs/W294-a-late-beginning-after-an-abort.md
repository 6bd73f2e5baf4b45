# W294: a late `begin` is carried out after another migration's abort

## How it showed

**Open.** The reviewer of [W7](W7-forgotten-migrations.md) found it by reading. The late call opens a migration that nobody ends, and that blocks the next until it is aborted (N11). It moves no ownership.

## Cause

An abort leaves the attachment's `generation` as it was. So the late call is byte for byte that of a program which tries again, and must succeed (U1).

## Fix

One was built, and undone. An attachment had a `revision`, the highest generation that it had offered, and `begin` took `if_revision`. That refused the late call. But a rebuild raises that number, so attachments differed afterwards (O6), and five tests of rebuilds failed.

The next to try is the generation of the last aborted migration, which the volumes' labels keep. It needs a field in the attachment's row.

## Tests

`a_beginning_that_arrives_after_another_migration_was_aborted_does_nothing`, which is expected to fail.
