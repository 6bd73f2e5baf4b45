# W1148: status misses a blocked log

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

The only controller's log blocked, so every change got 503, as documented. `status` said "health ok", and no metric named the cause. Also, `BATON_LOG='audit[{who}]=off'` silenced the audit log, which no filter should.

## Cause

Only the API's gate asked `audit::has_room`. A directive with a field outranked the one that `baton/src/logging.rs` adds for the audit log. And the unit did not turn off journald's rate limit.

## Fix

That controller's status is critical, and names its log. Each controller has the metric `baton_control_log_blocked`, with an alert. The filter goes by targets and levels alone. The unit has `LogRateLimitIntervalSec=0`.

It also tells its peers, among its reasons for turning members away, which every version carries. Their status then has a warning, since calls go on through them.

## What it cost

`BATON_LOG` ignores a directive that names a field.

## Tests

The cases [`status_misses_a_blocked_log`](../../crates/baton/tests/cases/status_misses_a_blocked_log.sh) and [`log_filter_drops_audit_lines`](../../crates/baton/tests/cases/log_filter_drops_audit_lines.sh), `no_filter_leaves_out_an_audit_line`, and the test of a blocked log in `access.rs`.

`another_controllers_status_names_a_log_that_is_blocked`.
