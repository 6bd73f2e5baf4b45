# H973: a vhost-user-blk VM has few memory slots

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A VM that ran with twelve memory modules by NBD could not start with them, or have them all plugged in, by vhost-user-blk.

## Cause

The agent takes only the protocol's first eight regions of memory (`host/src/vhost_user/protocol.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Offer the protocol's feature for more memory slots.

## Test

The case [`vhost_memory_slots`](../../crates/baton/tests/cases/vhost_memory_slots.sh) is expected to fail.
