# H973: a vhost-user-blk VM has few memory slots

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A VM that ran with twelve memory modules by NBD could not start with them, or have them all plugged in, by vhost-user-blk.

## Cause

The agent takes only the protocol's first eight regions of memory (`host/src/vhost_user/protocol.rs`).

## Fix

The agent offers the protocol's feature for more slots, and takes regions one by one. It has 121 slots, since a relay is sent all of a connection's descriptors in one packet. QEMU refuses a module beyond those as it is plugged in.

## What it cost

Each change of a region maps all of them anew. A QEMU that was started under an earlier agent keeps its eight slots.

## Tests

The case [`vhost_memory_slots`](../../crates/baton/tests/cases/vhost_memory_slots.sh). Also `regions_come_and_go_one_by_one_and_keep_their_files`.
