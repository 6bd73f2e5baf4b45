# T1568: more is queued than the hardware carries in 10 s

## Status

Open, with no known fix.

## Who found it

An independent reader of the promises, among what the guides admitted.

## How it showed

The limits admit it.

## Cause

A request waits for at least the queued bytes divided by the bandwidth.

## Fix

None is possible. To refuse the excess would give guests errors, and to read it later only moves the wait into the VM. Waits beyond that arithmetic have ids of their own.

## Tests

`writes_end_in_time_however_slow_the_drives` is expected to fail.
