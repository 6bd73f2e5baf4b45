# T30: an agent with 2% of a CPU kept long reads waiting for over 10 s

## How it showed

The outside check stopped an agent for 980 ms of each second. Queued reads of 1 MiB waited 10.1 s in three runs of five, and 8 to 9 s in the others.

## Cause

It seems to be [T27's](bug-T27-a-long-queue-is-still-paced.md): each piece of such a queue was paced.

## Fix

T27's. With it, the longest waits in four runs were 4 to 6 s.

## Tests

T27's. It has none of its own.

## Cost

T27's.

## Review

Not yet reviewed.
