# L1160: a slow stop prunes the scheduled backup

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A VM's data went bad, and it was stopped as Cinder does it: one disk, and 3 s later the other. Under `--every 1d --keep-daily 7` the worker pruned that day's good backup, and kept two of the bad data. 0.4.0 loses it too, by L904.

## Cause

Since L906's fix, the first disconnect makes a backup due (`control/src/backups/job.rs`). The VM still has an attachment, so that backup is not marked as made after a stop, and pruning counts it as the day's scheduled one. The backups that a restart makes due would do the same.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Mark every backup that an event, and not the period, has made due.

## Test

The case [`slow_stop_prunes_the_scheduled_backup`](../../crates/baton/tests/cases/slow_stop_prunes_the_scheduled_backup.sh) is expected to fail.
