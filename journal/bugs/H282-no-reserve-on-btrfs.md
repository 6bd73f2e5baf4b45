# H282: a full node's reserve did no good on Btrfs

## How it showed

A review of 0.2.0 found it admitted in the limits. On a full Btrfs, an overwrite of reserved room got ENOSPC, so a log could not commit (N8).

## Cause

Btrfs puts each overwrite in fresh room, unless the file is marked otherwise.

## Fix

A new drive's files get the flag that `chattr +C` sets.

## Tests

`reserved_room_can_be_overwritten_on_a_full_btrfs` fails without the fix. The tests now need `btrfs-progs`.

## Cost

Btrfs neither compresses nor sums those files. Baton has its own sums.

Btrfs takes the flag only for an empty file, so a drive that an earlier release made must be drained, emptied and added again.
Nothing helps after a snapshot of the file system, or on ZFS, since each write there needs room that no program can reserve.

## What a tester of the fix found

On three full Btrfs drives, writes got ENOSPC at once. 3,000 trims, a restart and a read-back all worked.
