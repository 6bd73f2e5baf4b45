# H341: a growth did not find a guest's disk once a salvage had renamed its volume

It was a lead from a tester of libvirt.

## How it showed

`volume grow db.v7 --domain db` said that the guest has no disk on that volume (D21).

## Cause

QEMU keeps the export's former name, which the agent accepts. The command looked only for the new one.

## Fix

It matches names as the agent does.

## Tests

`growth_reaches_a_guest_whose_volume_a_salvage_has_renamed`.

## Cost

None.

## What a tester of the fix found

A volume that a salvage had renamed grew before and after a move. With both volumes plugged in, each growth reached the right disk, and the move was refused.
