# H125: the end of a VM's scheduled job breaks a backup by hand

A tester of workers found it.

## How it showed

A VM under the default schedule was detached during a `backup create` to the same repository. The backup failed, with "the connection is closed".

## Cause

When a job ends, `Schedules::delete_snapshots` closes and deletes its snapshots. It waits for a worker's claim, but a backup by hand has none, and uses the same names.

## Fix

A job's snapshots all stay while one is exported, unless that is on the host of a worker that has died with the claim. The job ends, and the controller deletes them once the export has ended, or after a week.

## Tests

`the_end_of_a_schedule_spares_the_snapshot_that_a_backup_is_reading`.

## Cost

Version 19 has no row for such snapshots, so only the controller's memory has them. If it restarts first, they stay, as after any backup by hand. A backup that has yet to export its snapshot can still fail.
