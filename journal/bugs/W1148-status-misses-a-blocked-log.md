# W1148: status misses a blocked log

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

The only controller's log blocked, so every change got 503, as documented. `status` said "health ok", and no metric named the cause. Also, `BATON_LOG='audit[{who}]=off'` silenced the audit log, which no filter should.

## Cause

Only `control/src/http/gate.rs` asks `audit::has_room`. A directive with a field outranks the one that `baton/src/logging.rs` adds for the audit log. Also, `baton-control.service` does not turn off journald's rate limit, which could drop audit lines.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Report the blocked log in `status` and in a metric. Keep audit lines out of that filter, and set `LogRateLimitIntervalSec=0`.

## Test

The cases [`status_misses_a_blocked_log`](../../crates/baton/tests/cases/status_misses_a_blocked_log.sh) and [`log_filter_drops_audit_lines`](../../crates/baton/tests/cases/log_filter_drops_audit_lines.sh) are expected to fail.
