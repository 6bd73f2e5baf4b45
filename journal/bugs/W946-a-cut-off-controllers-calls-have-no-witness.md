# W946: a cut-off controller's calls have no witness

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A controller that was cut off from the nodes confirmed three calls. It was then restored from a copy made just before. The calls were undone, and the old catalog passed for current.

## Cause

Nodes witness the catalog's changes, but a controller asks only those that it can reach (`control/src/recovery/witnesses.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Require witnesses in as many failure domains as the roster has, up to two. Exempt the calls of recovery. One-rack clusters and the first `invite` must still work.

## Test

The case [`cut_off_controller_has_no_witness`](../../crates/baton/tests/cases/cut_off_controller_has_no_witness.sh) is expected to fail.
