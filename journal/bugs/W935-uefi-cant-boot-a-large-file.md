# W935: UEFI can't boot a large file

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

OVMF booted a file of 40 MiB by NBD, but not by vhost-user-blk. By reading, FreeBSD refuses such a disk.

## Cause

The firmware heeds no limit on a request's size, and reads the file with one request. The agent refuses one of over 32 MiB (`host/src/vhost_user/block.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Split long requests, and offer a `SIZE_MAX` of 1 MiB, or none.

## Test

The case [`uefi_large_file`](../../crates/baton/tests/cases/uefi_large_file.sh) is expected to fail.
