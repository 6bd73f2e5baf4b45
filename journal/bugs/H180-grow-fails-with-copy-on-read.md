# H180: `volume grow` failed for a disk with copy-on-read

## How it showed

A tester of migrations grew a disk that had `copy_on_read='on'`. The guest was paused for 5 s, and kept its old size (D21). H105's fix caused it, and no release had it.

## Cause

The reads that ask the agent to hang up went through QEMU's top node, and its filter did not pass them on as they were.

## Fix

They go to the NBD node itself.

## Tests

`growth_reaches_a_guest_whose_disk_copies_on_read`.

## Cost

One more question to QEMU, before the pause.
