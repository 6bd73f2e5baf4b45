# T1106: a parked zeroing blocks others

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

One node was full, and another was away. A `NO_HOLE` zeroing of 32 MiB under a snapshot waited for room. A later one, of a hole elsewhere, waited 26 s.

## Cause

Only one zeroing of each length runs at a time (`may_begin_zeroing`, in `core/src/agent/disk/order/zeroing.rs`), and a parked one keeps that slot.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Have a parked zeroing give up its slot.

## Test

The case [`parked_zeroing_blocks_others`](../../crates/baton/tests/cases/parked_zeroing_blocks_others.py) is expected to fail.
