# L69: a resumed backup could be listed without its packs

## How it showed

By reading [the rules for holds](../backup-repository.md) against the code. In a test, a backup then reported success and could not be restored.

## Cause

A backup that resumes a run stores a hold, and then checks that the run's earlier hold is still there. If a sweep had given that one up,
and the backup was killed before its check, the new hold stayed and looked like any other. The next backup resumed from it, and sent
no pack that the sweep had yet to delete.

## Fix

A hold says whether it began its run, and only such a hold is resumed from. To look for the packs again before listing the backup
would not do, since a sweep may pause for any time.

## Tests

`a_hold_that_came_too_late_does_not_bring_back_a_run_that_is_being_swept` fails without the fix. Earlier tests paused one party at a time, and this takes two.

## Cost

A backup that has failed again and again for seven days begins afresh.
