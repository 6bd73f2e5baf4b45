# H974: a clone waits for revoked nodes

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A clone had not copied its source when that one's three nodes died and were revoked. A read of it then waited for ever, and should have got EIO.

## Cause

The clone still counts those nodes as sources that may return (`core/src/blocks/sources.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Leave revoked nodes out, and fail a read that has no source left.

## Test

The case [`clone_waits_for_expelled_origin`](../../crates/baton/tests/cases/clone_waits_for_expelled_origin.sh) is expected to fail.
