# H191: backups go on only once all from the future are deleted

**Status:** fixed.

## Problem

A tester of reports kept a controller's clock ahead for `--keep-last` periods, so that pruning removed every rightly dated backup. New ones are refused while a later-dated one exists, so the error has the operator delete the VM's last backup (D5, C8).

## Decision

A backup that was listed before a snapshot was taken is older than it, whatever its date. Each such one with a later date gets an empty marker, by which it sorts before the new backup. Restores, pruning and standbys all go by that order, and the refusal is gone.

Dating the new backup just after the last would have needed no marker. But every later backup would have had a date in the future, and all would have fallen on one day for `--keep-daily`.

**Tests:** `a_backup_is_made_while_the_only_other_is_from_the_future`, and `backups_are_listed_and_pruned_as_they_were_made_whatever_the_clock_said`.

**Cost:** One more listing for each backup. Release 0.2.0 ignores the markers, and orders by date as it always did.

## What a tester of the fix found

Over 13 backups, with a controller's clock moved both ways, restores and a standby followed the true order. But the fix missed `backup create --snapshot`: [L275](L275-backups-of-given-snapshots.md).
