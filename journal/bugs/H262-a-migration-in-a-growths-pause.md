# H262: a migration that began in a growth's pause left the guest paused

## How it showed

It was a lead from the review of 0.2.0. A test paused a guest as `volume grow` does, and the migration script moved it.

## Cause

The script took the pause for an operator's, and so kept it at the destination. The growth resumes only the source.

## Fix

The script leaves a paused guest where it is if its QEMU has [H156](H156-both-processes-of-a-grow-are-killed.md)'s note, and says so. To ask for that marks a paused domain as tainted.

## Tests

`a_guest_that_a_growth_has_paused_is_not_moved_away_from_its_resumption`.

## What a tester of the fix found

The script refuses such a guest, but for H263.
