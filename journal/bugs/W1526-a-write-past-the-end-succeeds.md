# W1526: a vhost-user-blk write past a disk's end succeeds

## Status

Open. It came with the fix of [W934](W934-a-growth-does-not-follow-a-migration.md).

## Who found it

An independent tester.

## How it showed

A disk grew to 9 MiB and 512 bytes while its agent could reach no controller. A write at the new end succeeded, and showed after the next growth.

## Cause

The agent asks the target whether it has a block, and takes that block's end for the disk's (`core/src/agent/disk/size.rs`).

## Fix

None yet. No answer to a host has the size in bytes, so it takes a new message. To refuse the whole last block instead would give EIO to a guest that keeps within its disk.

## What it cost

Nothing.

## Tests

`a_write_past_an_end_within_the_targets_last_block_is_refused` is expected to fail.
