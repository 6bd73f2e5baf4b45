# T1105: parked writes block a disk's reads

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

One node was full, and another was away. One vhost-user-blk queue had 64 writes of 512 KiB that needed room. A read on another queue waited 26.6 s. With 8 such writes it waited 2.5 s.

## Cause

A write that waits for room is parked in the agent with its data, and its ring goes on taking more. At 16 MiB the agent takes nothing from any ring of that disk (`core/src/agent/disk/flow.rs`), until the parking ends at 30 s.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Have a ring with a parked write take no more, as after ENOSPC. Or always let reads and trims in.

## Test

The case [`parked_writes_block_reads`](../../crates/baton/tests/cases/parked_writes_block_reads.py) is expected to fail.
