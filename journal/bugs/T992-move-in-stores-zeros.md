# T992: move-in stores zeros

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A thick disk had 4 MiB of data and 252 MiB of zeros. After `move-in` each replica stored the zeros too, which `volume import` leaves out.

## Cause

The mirror does not look for zeros (`baton/src/move_in/mod.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Have QEMU detect them as it copies.

## Test

The case [`move_in_stores_zeros`](../../crates/baton/tests/cases/move_in_stores_zeros.sh) is expected to fail.
