# H125: the end of a VM's scheduled job breaks a backup by hand

This is open. A tester of workers found it.

## How it showed

A VM under the default schedule was detached during a `backup create` to the same repository. The backup failed, with "the connection is closed".

## Cause

When a job ends, `Schedules::delete_snapshots` closes and deletes its snapshots. It waits for a worker's claim, but a backup by hand has none, and uses the same names.

## Options

None was tried. An exported snapshot could be left for later, but one whose worker has died must still go.

## Tests

`the_end_of_a_schedule_spares_the_snapshot_that_a_backup_is_reading` is expected to fail.
