# K19: a change was missing from the audit log if its controller ended during the call

## How it showed

A tester restarted the controller while a deletion waited for a slow node. The volume was gone, and no line said so.

## Cause

The line was written when the call ended.

## Fix

Another is written before it begins, with the word `begun` and no status.

## Tests

`a_change_is_in_the_audit_log_though_its_controller_dies_before_it_answers`.

## Cost

Two lines for each change.

## Review

A tester reran the first case: the deletion has its `begun` line.
