# H970: clones hold up a write-off

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A node started with one drive replaced, and stayed down for as long as tenants cloned an image. With 25,000 volumes on a node, a revocation got 503 eight times running.

## Cause

The other copies must be read first, and that reading loses its progress when volumes are added (`store/src/store.rs`, `control/src/upkeep/write_offs.rs`, `core/src/rereads.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

The reading keeps its progress.

## Test

The case [`clones_hold_up_a_write_off`](../../crates/baton/tests/cases/clones_hold_up_a_write_off.sh) is expected to fail.
