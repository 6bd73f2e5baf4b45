# H971: a rollback fails an import

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

The controller went back to 0.3.0 during an import. That copied everything, then failed, and deleted its volume. A restore ends in the same way.

## Cause

The command chooses how to end the filling when it begins, by what that controller offers (`baton/src/filler.rs`).

## Fix

A call that is refused for its mark is made again without. That alone would leave the volume marked, and refused after the upgrade.
So the command also takes a snapshot, `finished.FILLER.ID`. A controller of this release that finds one as it starts finishes the volume, and deletes the snapshot.

## What it cost

Until the upgrade that snapshot takes room, as the volume is overwritten.

## Tests

`an_import_that_ends_under_a_controller_that_is_rolled_back_is_whole_after_the_upgrade_too`, and the case [`rollback_fails_an_import`](../../crates/baton/tests/cases/rollback_fails_an_import.sh).
