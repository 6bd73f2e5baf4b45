# W1103: a trim of sectors gets a later write's ENOSPC

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

The nodes were full, and two were paused for 2 s. A client sent a trim of 1 KiB, and then a write that covered its block and lacked room. Both got ENOSPC.

## Cause

A write to part of a block whose read has stalled is dropped in favour of a later whole write. It then ended as that write did.

## Fix

The dropped piece is kept. It ends as soon as its own block has been overwritten. If that is refused, it goes back to the front of the queue, before any later write is sent again.

## What it cost

Nothing.

## Tests

`partial_writes_land_in_order_though_the_whole_write_that_covered_them_lacks_room`, in `core/src/agent/tests/writes.rs`.
