# W163: a plug was refused, and had taken effect

## How it showed

A tester who checked a record of calls raced `add-disk` and `remove-disk` with a migration's beginning. In 12 of 1,200 races the call got 409 `migrating`, though its change had been made (A9, A8).

## Cause

The beginning completed the call's work. The call then started again, and looked for a migration before it looked whether it had anything left to do.

## Fix

During a migration, both calls answer with the attachment if the disk is already there, or already gone.

## Tests

`a_plug_or_an_unplug_that_took_effect_before_a_migration_is_not_refused`.

## Cost

None.

## What a tester of the fix found

2,000 races passed. Nothing more was tried.
