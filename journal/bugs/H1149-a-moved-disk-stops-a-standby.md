# H1149: a moved disk stops a standby

## Status

Fixed, but see [H1660](H1660-a-rebuild-after-a-disk-has-moved-stops-a-standby.md) and [H1662](H1662-a-killed-follower-wedges-a-standby.md).

## Who found it

An independent tester.

## How it showed

A disk was moved from one VM to another. The second VM's standby applied no more backups, and blamed a volume of the cluster's own.

## Cause

The first VM's standby kept the volume until the update after the one that dropped it.

## Fix

A standby that needs the name takes it from another that no longer does. That one's copy is kept as `NAME.former-ID`.

It need not wait for the other VM's next backup. A volume has one VM at a time, so a later backup by the same cluster shows that the disk has moved, or that the VM has a new name.
A backup with `--snapshot`, or of a volume by itself, shows no such thing. For those the error names the other standby and the way on.

## What it cost

The former copy stays until an operator deletes it. If the first standby is promoted before its own next update, that copy must be attached in the disk's place, and the promotion says so.

## Tests

`a_disk_that_moves_to_another_vm_passes_to_its_standby` and `a_vm_that_is_attached_under_a_new_name_gets_its_standbys_volumes`.
