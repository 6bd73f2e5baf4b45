# W948: advice that is wrong, or can't be followed

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

`status` did not say that a stopped zone was drained, within its window. It asked for room on an empty, preallocated node. It said to replace a failed drive, which could not be unmounted.

## Cause

Its rules put a node's being down before its drain, and take preallocated space for a lack of room (`control/src/status/nodes.rs`). A node keeps a written-off drive's files open (`node/src/keeper.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Correct those two rules, and close a drive when it is written off.

## Test

The cases [`window_hidden_while_down`](../../crates/baton/tests/cases/window_hidden_while_down.sh), [`preallocated_drive_called_full`](../../crates/baton/tests/cases/preallocated_drive_called_full.sh) and [`failed_drive_stays_busy`](../../crates/baton/tests/cases/failed_drive_stays_busy.sh) are expected to fail.
