# L1272: a slow disconnect pruned the day's good backup

## Status

Fixed.

## Who found it

An independent tester, trying to break the fix of L1160.

## How it showed

Under `--every 1d --keep-daily 7`, a VM's data went bad, and it was stopped one disk at a time. The first disconnect waited 13 s for a departed client's writes. A backup was made meanwhile, counted as that day's, and the only one with the good data was pruned.

## Cause

The job took a disk that was leaving for gone, so a backup fell due. The worker still saw it attached, and so did not mark that backup as one of a stop.

## Fix

A disk is its VM's until it has left. And the controller, which knows why a backup is due, says whether it is one more than the period's: see [the decision](../a-backup-job-follows-its-vm.md).

## What it cost

The rules keep more backups of a VM that restarts or changes its disks. A field in a job's row, and one in the answer to a claim.

## Tests

`an_unplug_makes_a_backup_due_only_once_the_disk_has_left`, `only_the_first_backup_of_a_period_is_regular_whatever_makes_others_due`, and the case [`slow_detach_prunes_the_scheduled_backup`](../../crates/baton/tests/cases/slow_detach_prunes_the_scheduled_backup.sh).
