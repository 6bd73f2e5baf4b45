# L1524: a growth blocks a device's resends

## Status

Fixed. The stall was in no release.

## Who found it

An independent tester.

## How it showed

A device lost its connection with a write in flight, while its volume was larger than it. Its I/O waited 41 s, and the dead writer's resent write then landed on its successor's.

## Cause

The connection was drained for a loan to the resizer, and so read no more. The wait for resends ran out, and the requests were then taken in the order of their arrival.

## Fix

No loan begins while resends are awaited (`host/src/frontend/loans.rs`).

## What it cost

Such a growth comes up to 3 s later.

## Tests

`a_growth_keeps_no_device_from_resending_its_requests`.
