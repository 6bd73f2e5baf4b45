# K35: a read token could write into `status`

A tester of the operator's tools found it. 0.2.0 has it.

## How it showed

`GET /v1/due-backups` with any text as its repository turned health to `warning`, and showed that text to admins (X3).

## Cause

Every caller was noted as a worker.

## Fix

Only one with an admin token is, which every worker has.

## Tests

`access::a_reader_who_asks_for_due_backups_is_not_taken_for_a_worker`.

## Cost

None.

## What a tester of the fix found

Its case passes. Nothing more was tried.
