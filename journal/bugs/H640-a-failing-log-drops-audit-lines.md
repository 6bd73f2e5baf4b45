# H640: a log that fails drops audit lines

## Status

Fixed. 0.3.0 has it too.

## How it showed

A tester put a controller's log on a full disk. Of 40 creations, 27 succeeded and were never logged (X3). With `BATON_LOG=warn` none was.

## Cause

The fix of H455 covered a log that blocks. The error of a write was ignored, and the filter applied to audit lines too.

## Fix

A write that has audit lines is repeated until it succeeds, so they wait as they do for a log that blocks. No filter hides them.

## Tests

`a_log_that_fails_gets_each_audit_line_once_it_recovers`.

## What a tester found

With the log on a full disk for 41 changes, or under `BATON_LOG=warn`, each change was logged.
