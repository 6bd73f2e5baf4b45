# H126: a follower that is cut short leaves a snapshot or a volume

This is open. A tester of workers found it.

## How it showed

A follower that was killed just after an update left the earlier snapshot for good. One that was killed just after making a volume left that through `standby delete`, and it blocked the next standby.

## Cause

The record drops a snapshot's name before that is deleted, and gets a volume's id only after that is made.

## Options

None was tried. `standby delete` could sweep its volumes' `standby-…` snapshots, and tell its own unrecorded volumes by their creator.

## Tests

`a_standbys_deletion_takes_a_snapshot_that_a_killed_follower_has_left` is expected to fail.
