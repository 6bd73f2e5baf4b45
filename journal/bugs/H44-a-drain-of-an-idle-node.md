# H44: a drive's drain never ends on an idle node

## How it showed

The author of a test for [T15](T15-a-failing-drive-on-every-full-node.md) drained a drive that had recovered. It kept one slab of the log, until more was written.

## Cause

Write-back and checkpoints asked only whether the log's *oldest* segment was on a draining drive. This log went from the other drive to that one and back.

## Fix

During a drain they ask it of every segment.

## Test

The end of `a_drive_that_takes_only_roots_and_marks_counts_as_failing_until_it_takes_data`, which fails without the fix.

## Cost

A pass over the log's segments in each turn, while a drive is draining or drained.

## Review

A tester drained a drive on each of six idle nodes, after a load with restarts. Each drain ended within 2.1 s. It was not shown that any had the log that first showed the bug.
