# W948: advice that is wrong, or can't be followed

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

`status` did not say that a stopped zone was drained, within its window. It asked for room on an empty, preallocated node. It said to replace a failed drive, which could not be unmounted.

## Cause

Its rules put a node's being down before its drain, and take preallocated space for a lack of room (`control/src/status/nodes.rs`). A node keeps a written-off drive's files open (`node/src/keeper.rs`).

## Fix

The advice for a node that is down names its drain and window, and a wait that times out says if its node is down.
A preallocated drive that has nine tenths of its capacity is not said to lack room. The ledger and the node close a drive once it is written off.

## What it cost

Nothing.

## Tests

The cases `window_hidden_while_down`, `preallocated_drive_called_full` and `failed_drive_stays_busy`.
