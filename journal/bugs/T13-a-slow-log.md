# T13: a log that was slow, and never blocked, was waited for line by line

## How it showed

A reviewer of H23's fix found it by reading. A failover of hundreds of volumes writes as many lines, and at 25 ms each that passes 10 s.

## Cause

A thread waits up to 100 ms for its line, and stops waiting only once that has run out.

## Fix

Threads wait for the log for 150 ms of each second in all, give or take one line.

## Test

`a_log_that_is_slow_and_never_blocks_is_not_waited_for_line_by_line`

## Cost

A process that is killed may lose more of its last lines, if its log is slow.

## Review

By reading only. The budget is the process's, and no line is dropped by it. Nothing was found.
