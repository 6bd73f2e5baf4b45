# L1160: a slow stop prunes the scheduled backup

## Status

Fixed. The fix of [L1272](L1272-a-slow-detach-prunes-the-scheduled-backup.md) covers a restart too, and any change of disks.

## Who found it

An independent tester.

## How it showed

A VM's data went bad, and it was stopped as Cinder does it: one disk, and 3 s later the other. Under `--every 1d --keep-daily 7` the worker pruned that day's good backup, and kept two of the bad data. 0.4.0 loses it too, by L904.

## Cause

Since L906's fix, the first disconnect makes a backup due (`control/src/backups/job.rs`). The VM still has an attachment, so that backup is not marked as made after a stop, and pruning counts it as the day's scheduled one. The backups that a restart makes due would do the same.

## Fix

A worker marks the first backup that finds a disk unplugged as it marks a stopped VM's, so it pushes out no scheduled one.

## What it cost

The rules may keep more backups of a VM that gives up disks.

## Tests

The unit test `only_the_first_backup_after_an_unplug_may_be_of_a_stop`, and the case [`slow_stop_prunes_the_scheduled_backup`](../../crates/baton/tests/cases/slow_stop_prunes_the_scheduled_backup.sh).
