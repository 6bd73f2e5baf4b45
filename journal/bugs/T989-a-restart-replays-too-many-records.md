# T989: a restart replays too many records

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

After a kill during a fill or a merge, the store's `scale` example took 2.0 to 2.5 s of CPU to start, against 0.8 s after overwrites. That is three times the documented worst. A rewind and an emergency checkpoint each take one unbounded turn.

## Cause

The log to replay is bounded in bytes, but costs by the record (`store/src/checkpoint.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Count each record as at least 1 KiB. In a trial that brought all restarts to 0.63 s or less, but its extra checkpoints were not priced.

## Test

None. It was measured by restarting copies of that example's store, and has no limit to assert yet.
