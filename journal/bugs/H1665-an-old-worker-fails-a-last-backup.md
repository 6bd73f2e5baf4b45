# H1665: a worker of 0.4.0 can't make the last backup of a VM that has lost a volume

## Status

Open. It came with the fix of [L906](L906-last-writes-are-never-backed-up.md), and is in no release.

## Who found it

An independent tester, trying to break that fix.

## How it showed

The controller was upgraded, and the workers were not. A VM was deleted with its root, and its data disk kept. Its job failed every 15 s, `status` warned, and the data disk got no last backup. By reading, that lasts until a worker is upgraded.

## Cause

`Schedules::claim` (`control/src/backups/schedules.rs`) lists the lost volumes among the job's. A worker of 0.4.0 insists on each.

## Fix

None was built. The changelog says to upgrade the workers with the controllers.

## Tests

The case [`old_worker_fails_a_last_backup`](../../crates/baton/tests/cases/old_worker_fails_a_last_backup.sh) is expected to fail.
