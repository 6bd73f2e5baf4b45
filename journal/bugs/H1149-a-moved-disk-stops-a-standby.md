# H1149: a moved disk stops a standby

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A disk was moved from one VM to another. The second VM's standby applied no more backups, and blamed a volume of the cluster's own.

## Cause

The first VM's standby kept the volume until the update after the one that dropped it.

## Fix

A standby that needs the name takes it from another that no longer does. That one's copy is kept as `NAME.former-ID`. While the other's last backup still has the disk, the error names that standby and the way on.

## What it cost

The second standby still waits for the first VM's next backup. The former copy stays until an operator deletes it.

## Tests

`a_disk_that_moves_to_another_vm_passes_to_its_standby`.
