# A backup has its VM's detached disks

## Status

Current.

## Problem

Under Cinder a VM gets its disks one call at a time, and gives them up the same way. No call says whether a disk has left for good.
A backup between two calls passed for the whole VM (L905, L907), and an unplugged disk got no last backup (L906).

## Options

They were weighed by reading, against the testers' six cases. None was measured.

| Option | Against it |
| --- | --- |
| List each absent disk in `left_out` | An unplugged disk's last writes are still in no backup. After a disk is removed on purpose, standbys stop and restores by name are refused, until it is deleted |
| Wait before the first backup of a run | No wait is long enough, and `backup create` can't wait |
| Keep every former disk in the backups until it is deleted | A VM that plugs in many disks reaches the limit of 32, and restores bring back disks of long ago |
| Keep it until the VM has run without it for an hour | A restore within that time makes one volume more |

## Decision

The last. Nothing writes to a detached volume, so it is of the same instant as the attached ones while its revision lasts.
The host marks the attached disks, and the controller gives the detached ones the same cut. That needs no new record.

The manifest notes since when each disk has been absent, by the controllers' clocks. So the rule is the same with and without a schedule, and outlasts the catalog.

A job's volumes include those that have left only until its first backup. After that the last backup names them.

## What went wrong

The first plan was to name a VM by an id in each volume's log. A VM has none: its attachment is new at each start. So a VM is the same while it has one of its last backup's volumes, and the log has only its name, and the generation at which the volume left.
