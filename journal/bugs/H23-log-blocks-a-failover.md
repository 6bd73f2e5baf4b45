# H23: a log that blocked turned a failover into a hang

## How it showed

With its log blocked, an agent stopped all of its VMs at the first lost node.

The review that made the list found it.

## Cause

The I/O thread wrote to stderr itself. Shards and controllers did the same.

## Fix

One thread of each process writes the log. A thread waits up to 100 ms for its line, so that a healthy log still has it before a crash or an answer. After one such wait has run out,
nobody waits until the log has caught up. Beyond 4 MiB lines are dropped, and their number is logged afterwards.

## Tests

- `a_failover_does_not_wait_for_the_agents_log`
- `a_blocked_log_keeps_a_bounded_backlog_and_goes_on_when_it_is_read`

## Cost

Two switches between threads for each line. A log that stays blocked loses lines, the audit log's too.

## Review

A reviewer found [T13](T13-a-slow-log.md).
