# H1220: a test of deletions races with promotions

## Status

Fixed in the test.

## Who found it

A developer, who ran the store's tests.

## How it showed

`snapshots_hold_through_deletions_crashes_and_repair_and_leave_no_space_behind` failed in 6 of 67 runs, with and without that developer's changes. A deletion freed a few blocks less than its snapshot was said to hold.

## Cause

The test asked what a snapshot holds as soon as the last merge had ended, while that merge's loose blocks were still being promoted. One that reaches its home keeps that home in use, though the count had it freed.

In 33 runs, five deletions freed 12 to 60 KiB less than was said at once. In each, 3 to 42 blocks were promoted meanwhile, and the figure after a rest was right.

## Fix

The test lets the store rest for two simulated seconds before it asks. It then passed 60 runs of 60. The room that a snapshot is said to hold may still be a little high for a moment after another's deletion.

## What it cost

About 3 s of the test's time.

## Tests

That one, with the same bounds after the rest. The figure before it may be too high by at most a unit for each promoted block.
