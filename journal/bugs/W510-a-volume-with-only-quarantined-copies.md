# W510: the status said nothing of a volume whose copies were all in quarantine

## How it showed

Each of a volume's three nodes lost a drive while it was down, and all were written off. Only a salvage could bring the volume back. Health was "warning", no volume was unavailable, and the advice was to do nothing.

## Cause

A volume counted as unavailable if a running replica knew of no target, or if no shard held it. A quarantined copy is held, and does not run.

## Fix

A quarantined volume that no shard serves is unavailable, in the status and in the gauge. It is left out of the warning that needs no action.

## Tests

`a_volume_that_has_only_quarantined_copies_is_unavailable`.

## What a tester of the fix found

With all three nodes written off, health is critical, and the status names the volume and the salvage.
