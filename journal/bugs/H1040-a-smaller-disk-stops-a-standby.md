# H1040: a smaller disk stops a standby

## Status

Fixed.

## Who found it

An independent tester, by reading.

## How it showed

A VM's disk grew, and the VM was then restored from an earlier backup. Its standby refused every later update, and had to be deleted and filled afresh.

## Cause

A volume never shrinks, and the standby wanted one of exactly the disk's size.

## Fix

The volume keeps its size, and an update zeroes what lies beyond the disk. To replace the volume would have left nothing to promote during that update.

## What it cost

The first such update writes the whole disk. The promoted disk is larger than the VM's.

## Tests

`a_standby_follows_a_vm_that_is_restored_from_before_a_growth`.
