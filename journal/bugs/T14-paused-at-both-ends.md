# T14: one lost call left a libvirt guest paused at both ends

## How it showed

A tester of [L33's fix](L33-a-guest-runs-twice.md), which caused it, reset the connection to the source just before it was told that the migration had ended. The script exited with 3, and the guest stayed frozen.

## Cause

libvirt leaves such a source paused, and the destination no longer starts by itself.

## Fix

Neither has run, so the script aborts, destroys the copy and resumes the source. A second Ctrl-C no longer ends its wait.

## Test

`a_guest_goes_on_at_its_source_if_that_is_never_told_how_its_migration_ended`

## Cost

That migration has to be repeated.

## Review

A tester reset one connection at seven places of a real guest's migration, the two first cases among them. Each time the guest ran on at exactly one end, with a true exit code and no record overwritten.
