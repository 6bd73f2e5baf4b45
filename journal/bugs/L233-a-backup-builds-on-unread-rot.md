# L233: a large VM's backup may build on rot that nothing has read

Fixed, as far as parity goes. Damage beyond that is a [limit](../../docs/BACKUPS.md).

## How it showed

It was what remained of [L79](L79-a-backup-built-on-damage.md). An object rotted with no change to its listing. Up to 15 more backups of a VM of over 256 MiB exited with 0, and did not restore (D2).
One bit withheld the whole VM.

## Cause

Each backup rereads only a share of what it builds on, and nothing could mend an object.

## Fix

[Parity](../parity-in-backups.md) with each pack, page and manifest, which any reader mends from. `backup restore --accept-data-loss` keeps what is readable.

## Tests

`a_large_vms_backup_restores_though_a_pack_has_rotted_unnoticed`, which had been marked as failing; the backup crate's `tests/mending.rs`, and the seeded tests in `parity.rs`;
and `rot_is_mended_and_a_restore_that_accepts_loss_keeps_the_rest`, with real processes.

## What a tester found

In two folders, one of them keyed, 1,163 bits were flipped in packs, pages, parity and manifests, over 106 rounds. Each round ran a backup, a `verify` and two prunings at once. No command failed, each restore was exact, and no parity was left behind.
With one pack cut short and another given the wrong parity, `restore` and `verify` exited with 2. `--accept-data-loss` gave zeros in just the ranges that it listed, and the next backup was whole. No bucket was tried.

## What is left

That breaks a promise, so it is [a known issue](../promises-settled.md) with no known fix. `so_does_one_whose_packs_have_rotted_beyond_their_parity` is expected to fail.
