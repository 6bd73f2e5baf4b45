# L1020: move-in declares a failed copy whole

## Status

Fixed.

## Who found it

A reviewer, by reading.

## How it showed

The first disk's copy ended while the second's was running. The command cleared both volumes' marks, failed to switch, and kept the first volume attached. Backups would then take that stale copy for the guest's disk.

## Cause

A copy was watched only until it was in step.

## Fix

Every poll looks at all copies that have begun, and so does a last one before the marks are cleared. A failed copy ends the run, which deletes its volumes.
A volume that somebody has switched to by hand is kept, and its mark is cleared.

A copy that fails between that last look and its switch still leaves its volume, since [no volume is deleted once its switch is ordered](L870-libvirt-misses-a-switch.md). The command fails, and the next run names the volume.

## What it cost

Nothing.

## Tests

`a_copy_that_ends_while_another_runs_leaves_no_volume`.
