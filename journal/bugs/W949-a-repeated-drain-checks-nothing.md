# W949: a repeated drain checks nothing

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

One node was drained, and another died. Through the API, a repeat of the drain with a window, or for its rack, got 200, though a volume would have lost its majority.

## Cause

Those calls skip the check for a node that is drained already (`control/src/nodes/modes.rs`, `control/src/nodes/domains.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

A repeat checks again.

## Test

The case [`repeated_drain_checks_nothing`](../../crates/baton/tests/cases/repeated_drain_checks_nothing.sh) is expected to fail.
