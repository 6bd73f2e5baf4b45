# W935: UEFI can't boot a large file

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

OVMF booted a file of 40 MiB by NBD, but not by vhost-user-blk. By reading, FreeBSD refuses such a disk.

## Cause

The firmware heeds no limit on a request's size, and reads the file with one request. The agent refused one of over 32 MiB (`host/src/vhost_user/block.rs`).

## Fix

A longer read or write is carried out in parts of 32 MiB, one after the other, so the agent holds no more of it than before. `SIZE_MAX` is now 1 MiB, for FreeBSD, which has not been tried.

## What it cost

If a later part fails, the earlier ones have landed, as with any failed write.

## Tests

`a_request_longer_than_the_agent_takes_is_carried_out_in_parts`, and the case [`uefi_large_file`](../../crates/baton/tests/cases/uefi_large_file.sh).
