# L1141: a backup with a rotten manifest passed for whole, but did not restore

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

One bit flipped in what MinIO stored of the newest manifest, so that every call for it failed. `verify` read it by its parity, and pruning deleted the older backup. Then nothing restored, and new backups failed.

## Cause

A hold asks whether its backup is still there, and took the failure of that call for one of the whole storage. A mended manifest was never put back, since that could undo its deletion.

## Fix

Where that call fails, the manifest's receipt answers. A mended manifest is put back under a hold, and deleted again if its receipt has gone meanwhile.
A backup that the storage refuses to delete is an error for that VM alone, so a pruning goes on with the others.

An object that fails every call, its deletion included, is replaced by an empty one, which can then be deleted.

## What it cost

A process that is killed as it puts a manifest back may revive a backup that was deleted at that moment. It is whole.

## Tests

`a_backup_whose_manifest_fails_every_call_restores_and_is_built_on` and `a_mended_manifest_is_put_back_unless_its_backup_is_deleted_meanwhile`.

Also `a_rotten_manifest_that_a_bucket_refuses_to_delete_is_replaced_first`, and the case [`rotten_manifest_cannot_be_deleted`](../../crates/baton/tests/cases/rotten_manifest_cannot_be_deleted.sh).
