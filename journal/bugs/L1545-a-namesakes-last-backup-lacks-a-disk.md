# L1545: an earlier VM's last backup lacked a disk

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A VM stopped one disk at a time, and a new one took its name and was backed up first. The earlier VM's last backup had only its root.

## Cause

The job kept only the last disk to leave. The worker looked for the others in the newest backup, which was the other VM's.

## Fix

The job keeps [each volume that is owed a backup](../what-a-volume-is-owed.md). The worker goes back to the newest backup that has one of the VM's volumes.

## What it cost

Up to 32 more manifests are read, if a VM's volumes have the names of a namesake's.

## Tests

`an_earlier_vms_last_backup_is_whole_and_comes_before_its_namesakes`.
