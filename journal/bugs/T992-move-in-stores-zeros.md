# T992: move-in stores zeros

## Status

Open. There has been no time to attempt it.

## Who found it

An independent tester.

## How it showed

A thick disk had 4 MiB of data and 252 MiB of zeros. After `move-in` each replica stored the zeros too, which `volume import` leaves out.

## Cause

The mirror does not look for zeros (`baton/src/move_in/mod.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Have the agent look for zeros in writes to an unfinished volume.

QEMU could detect them, but as far as we know libvirt 9.0 takes `detect_zeroes` only from the running disk, where it can't be changed. Reopening the copy's node behind libvirt's back would race with the copy. Neither was tried.

## Test

The case [`move_in_stores_zeros`](../../crates/baton/tests/cases/move_in_stores_zeros.sh) is expected to fail.
