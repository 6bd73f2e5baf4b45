# K32: queued block status requests grow an agent by a GiB

## How it showed

One client queued 4,000 questions about a fragmented volume, and was slow to read. The agent grew from 30 MiB to 1,061 MiB. A tester of NBD clients found it.

## Cause

Block status weighed nothing in the agent's window, so thousands were taken before any was answered.

## Fix

It weighs as much as its longest answer: 2 MiB for each GiB and context. It still takes none of a volume's bandwidth limit.

## Tests

`block_status_takes_room_for_its_longest_answer_and_none_of_the_bandwidth`.

## Cost

A disk has at most eight questions about a whole GiB under way.

## What a tester of the fix found

Its case passes. Nothing more was tried.
