# H971: a rollback fails an import

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

The controller went back to 0.3.0 during an import. That copied everything, then failed, and deleted its volume. A restore ends in the same way.

## Cause

The command chooses how to end the filling when it begins, by what that controller offers (`baton/src/filler.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

End it in a way that the cluster's version has.

## Test

The case [`rollback_fails_an_import`](../../crates/baton/tests/cases/rollback_fails_an_import.sh) is expected to fail.
