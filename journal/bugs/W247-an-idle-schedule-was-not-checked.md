# W247: a schedule with `every_s: 0` took any repository

A tester of the operator's tools found it. 0.2.0 has it.

## How it showed

The API stored any text there, a bucket's keys or control characters too, and showed it to readers.

## Cause

Such a schedule needs no repository, so the check was skipped.

## Fix

It may be empty. Anything else is checked.

## Tests

`access::a_schedule_that_makes_no_backups_takes_no_key_in_its_repository_either`.

## Cost

None. Stored schedules are read as before.
