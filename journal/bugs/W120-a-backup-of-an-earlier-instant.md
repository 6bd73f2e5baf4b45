# W120: a backup lacked writes from before it began

**Status:** fixed.

## Problem

A tester of backups killed the controller while a backup took its snapshot. That stayed pending, which `GET` hides. The next backup asked for a snapshot of the same name, and so completed the old one.

## Decision

A backup deletes the name before it takes it, whether or not it shows. A rebuilt catalog may refuse to confirm that deletion; the backup then takes a snapshot, deletes it by its id, and takes another.

**Tests:** `repositories::faults::a_backup_does_not_complete_a_snapshot_that_a_dead_controller_began`.

**Cost:** One more call for each backup.

## What a tester of the fix found

The change was read, and its case passed. No new variant was run.
