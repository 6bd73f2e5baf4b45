# H191: backups go on only once all from the future are deleted

**Status:** open.

## Problem

A tester of reports kept a controller's clock ahead for `--keep-last` periods, so that pruning removed every rightly dated backup. New ones are refused while a later-dated one exists, so the error has the operator delete the VM's last backup (D5, C8).

## Decision

No fix was tried, for want of time. Restores, pruning and standbys all take the latest date for the newest backup. Until they order backups without clocks, lifting the refusal would have pruning delete each new one. The guide says to back up to another repository first.

**Test:** `repositories::times::a_backup_is_made_while_the_only_other_is_from_the_future`, which is expected to fail.

**Cost:** A VM can be without a backup until its next is done.
