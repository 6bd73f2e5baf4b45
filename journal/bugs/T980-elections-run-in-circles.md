# T980: elections fed themselves on backlogged drives

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

Three nodes had drives of 100 MB/s, and 144 volumes kept them busy. One kill, or a plain drain, gave a volume up to 51 epochs and waits of up to 40 s.

## Cause

A vote is flushed behind all that its store has queued. An election was allowed two flushes of each side, so the candidate began the next epoch before the vote for the last one came. Its voter did the same.
A transfer gave up as early, served on, and so left its successor with too short a log.

## Fix

[An election that only waits for drives is not given up.](../patient-elections.md) Nobody stands, or backs a pre-vote, while its own vote is queued. A candidate that nobody has refused waits for up to 32 of a voter's flushes, and for an allowance that doubles with each epoch.
A target that has told its successor to stand waits as long, and repeats the order.

## What it cost

Nothing on quick drives, where 32 flushes are a few milliseconds. A voter that ignores a request, as one in doubt may, is waited for longer on slow ones.
In the tester's case a kill now costs one epoch and 7.6 s, and a drain one epoch and 5.1 s, beside waits of 3 s with no fault. Those are single runs of a debug build on a busy machine.
The wait is still three or four times the queue, so a queue of over about 3 s passes the 10 s (T8).

## Tests

`a_failover_amid_a_far_deeper_backlog_costs_no_more_epochs` and `nor_does_a_transfer` took five and four epochs without the fix, and take one. Two more stories in `backlogs.rs` hold the 10 s at a lesser backlog, and pass without it too.
