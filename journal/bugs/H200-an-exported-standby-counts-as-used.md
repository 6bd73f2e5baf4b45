# H200: a standby that was only exported counted as used

A tester of the fix of [L126](L126-a-forgotten-vm-is-reverted.md) found it. That fix brought it in.

## How it showed

Under 0.2.0, a standby's volume was detached and exported. After the upgrade it neither followed nor could be promoted, until it was reverted by hand (D6).

## Cause

The export's generation was above the last writer's, which passed for an owner that a rebuild had forgotten.

## Fix

The last writer is known through the exports that follow it, up to the next rebuild. An owner that a rebuild may have forgotten still counts as a VM.
A first try asked for consecutive generations, but they come from one counter for the cluster.

## Tests

`a_standby_that_the_last_release_has_only_exported_goes_on`.

## Cost

None.

## What a tester of the fix found

Its case passes. Beyond that the change was only read.
