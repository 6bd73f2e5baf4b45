# H595: a voter that misses over 256 rewinds can't make a majority

A tester found it. It is new in version 21.

## Status

Fixed. No data was lost.

## How it showed

One node was paused or killed. In the next 10 s a volume was snapshotted, written and reverted 300 times, each time to a new snapshot. Then a second node was killed, and the first came back.
Its copy became a remnant, and a write had no answer in 30 s, though two nodes were up (C10). `status` named the remnant and the waiting requests, but called the volume served.

With 240 reverts the write took 0.7 s. Release 0.3.0, whose reverts copy, passed with 300. If no second node fails, the replica is rebuilt and the remnant goes.

## Cause

The state remembered 256 [rewinds](../rewinds.md). A replica that has missed more may have void versions that nothing names, so it is frozen as if it had diverged. Its replacement needs a majority.

## Fix

The state keeps a rewind until every member has applied it, as it does an epoch, and the same record forgets both. It keeps the last 256 in any case, and at most 32,768.

A revert could also have copied whenever a rewind would be forgotten too soon. But a copy needs room, and a promotion must not.

## Tests

`rewinds_are_remembered_until_every_member_has_applied_them`.
