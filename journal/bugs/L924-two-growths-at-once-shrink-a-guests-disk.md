# L924: two growths at once shrink a guest's disk

## Status

Open, not yet attempted.

## Who found it

A reviewer, by reading.

## How it showed

Two commands on different machines grow one disk. If the smaller size reaches QEMU last, the guest's disk shrinks.

## Cause

The note that a growth leaves in QEMU does not keep a second growth out (`baton/src/guest.rs`).

## Proposed fix

Make that note exclusive.

## Test

None. It needs two commands stopped at chosen steps, beside a guest.
