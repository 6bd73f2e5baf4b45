# H1664: in a full bucket that 0.4.0 has written, deleting a VM's last backup frees nothing

## Status

Open. It came with the fix of [L900](L900-a-remount-during-a-pruning.md), and is in no release.

## Who found it

An independent tester, trying to break that fix.

## How it showed

On a full MinIO, `backup delete` deleted the manifest, freed nothing, and exited with 2. So did each later `backup prune`. The error said to store an empty object, which the bucket refused. With 256 KiB free all was well.

## Cause

A VM that this release has never backed up has no anchor. `Vm::delete` (`backup/src/repository.rs`) ignores a failure to store one, and the sweep then refuses the empty listing.

## Fix

None was built. A sweep could do without an anchor if the same command has deleted the last root.

## Tests

The case [`full_bucket_frees_nothing`](../../crates/baton/tests/cases/full_bucket_frees_nothing.sh) is expected to fail.
