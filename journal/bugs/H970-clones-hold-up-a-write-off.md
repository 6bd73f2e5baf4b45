# H970: clones hold up a write-off

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A node started with one drive replaced, and stayed down for as long as tenants cloned an image. With 25,000 volumes on a node, a revocation got 503 eight times running.

## Cause

The other copies must be read first, and that reading loses its progress when volumes are added (`store/src/store.rs`, `control/src/upkeep/write_offs.rs`, `core/src/rereads.rs`).

## Fix

For each cause, a shard reads what it held when it first heard of that cause, once. A copy or a base that has come since is as fresh as a reading would be. A new clone of an old base waits only until that base has been read for the cause.
The passes over a base that new clones make for themselves no longer count as a reading that is under way.

Each question also went through all earlier ones, to forget the old. With 25,000 volumes that took longer than a call. Now only causes are forgotten.

## What it cost

A shard lists its volumes once for each cause.

## Tests

`a_clones_reread_ends_though_later_clones_have_its_base_read_again`, and the case [`clones_hold_up_a_write_off`](../../crates/baton/tests/cases/clones_hold_up_a_write_off.sh).
