# L180: a revocation and a write-off could each count on the other's copy

It was found by reading, beside [L161](L161-a-revocation-trusted-an-empty-disk.md), and has not been shown on real processes.

## How it could show

A write is on two nodes only. One is being revoked, and the check finds the write on the other. A drive of that one then fails, and its write-off is approved, since the first has the write. Both go through, with no flag (D9).

## Cause

Revocations were ordered among themselves by the roster's version. An approval took no part in that, and went by a roster that could be out of date.

## Fix

An approval reads the roster's version before its check, and commits a new one before the node is told. Whichever of the two commits second is checked again.

## Tests

`a_revocation_that_was_checked_before_a_write_off_was_approved_is_checked_again` in `control`.

## Cost

A write-off is approved unasked only while the catalog takes writes. An operator's still needs no catalog.

## What a tester of the fix found

Of three revocations at once, through two controllers, exactly one passed. The race with a write-off was only read.
