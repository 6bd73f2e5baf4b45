# H455: a blocked log drops audit lines

## Status

Open. It loses no volume's data.

## How it showed

A reviewer of the admitted limits found it by reading. While a controller's log stays blocked, a change can succeed and never be logged (X3).

## Cause

It is the cost of the fix of [H23](H23-log-blocks-a-failover.md). Beyond a backlog of 4 MiB, the queue drops every line. It can't tell an audit line from another. Their number is logged afterwards.

## Fix

None was tried. A controller could refuse changes while its backlog is full, and keep the audit lines of those that have begun.

## Tests

`a_blocked_log_keeps_the_audit_line_of_a_change` is expected to fail. It tests the queue, and makes no call.
