# H1543: a failed backup kept a repository full

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

One VM's backup did not fit. Its packs stayed for 7 days, and other VMs' backups failed for lack of room.

## Cause

A failed backup keeps its hold, so that the next can resume it.

## Fix

One that runs out of room releases its holds, and sweeps.

## What it cost

Its next try sends everything again.

## Tests

`a_backup_that_does_not_fit_leaves_the_room_to_other_vms`.
