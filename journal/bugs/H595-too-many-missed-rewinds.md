# H595: a voter that misses over 256 rewinds can't make a majority

A tester found it. It is new in version 21.

## Status

Open. No data is lost.

## How it showed

One node was paused or killed. In the next 10 s a volume was snapshotted, written and reverted 300 times, each time to a new snapshot. Then a second node was killed, and the first came back.
Its copy became a remnant, and a write had no answer in 30 s, though two nodes were up (C10). `status` named the remnant and the waiting requests, but called the volume served.

With 240 reverts the write took 0.7 s. Release 0.3.0, whose reverts copy, passed with 300. If no second node fails, the replica is rebuilt and the remnant goes.

## Cause

The state remembers 256 [rewinds](../rewinds.md). A replica that has missed more may have void versions that nothing names, so it is frozen as if it had diverged. Its replacement needs a majority.

## Fix

None was built. A revert could copy, and not rewind, whenever a rewind would make the state forget one that a voter has yet to apply.

## Tests

None in the repository. It was shown twice on real processes, by the steps above.
