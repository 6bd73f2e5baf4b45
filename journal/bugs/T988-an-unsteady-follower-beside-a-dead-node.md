# T988: an unsteady follower beside a dead node

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

One node of three was dead, and another ran for about 10 ms in every 50. The write p99 was 5 to 13 s, where 0.5 s would do.

## Cause

A link's credit goes by its shortest round trip (`core/src/flow/credit.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Size it by the round trips that the peer usually has.

## Test

The case [`unsteady_follower`](../../crates/baton/tests/cases/unsteady_follower.py) is expected to fail.
