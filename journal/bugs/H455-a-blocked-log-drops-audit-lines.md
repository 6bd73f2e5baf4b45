# H455: a blocked log dropped audit lines

## Status

Fixed. It lost no volume's data.

## How it showed

A reviewer of the admitted limits found it by reading. While a controller's log stayed blocked, a change could succeed and never be logged (X3).

## Cause

It was the cost of the fix of [H23](H23-log-blocks-a-failover.md). Beyond a backlog of 4 MiB, the queue dropped every line.

## Fix

The queue never drops an audit line. Once 4 MiB of those are unwritten, the controller answers changes and joins with 503. Other lines don't count towards that, so noise in a blocked log refuses no call.
The calls that are running may each add two lines more. Lines that still wait when the process ends are lost with it.

## Tests

`a_blocked_log_keeps_the_audit_line_of_a_change`, and `a_controller_whose_log_is_blocked_refuses_changes_and_loses_no_audit_line`.

## What a tester found

A log that failed, and did not block, still lost its lines: see [H640](H640-a-failing-log-drops-audit-lines.md).
