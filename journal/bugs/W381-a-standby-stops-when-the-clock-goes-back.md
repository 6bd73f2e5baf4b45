# W381: a standby with read-only keys stopped following when its source's clock went back

## How it showed

A tester of the operator's tools set a controller's clock back, made a backup, and pruned the one that the standby had. `standby follow` exited with 0, and applied nothing (C8, D6). No release has this bug.

## Cause

A sweep deleted a backup's marker with it. The standby had no hold, so only dates were left.

## Fix

A deleted backup's marker stays until the newest backup has a later date. The standby goes by it.

If the backup is deleted before the clock goes back, it gets no marker. That can't be told from a deletion of the newest backup, and the standby waits for a later date.

## Tests

`a_standby_with_no_hold_goes_on_though_its_backup_from_the_future_is_pruned`, and the tester's script.

## Cost

Some empty objects stay longer.

## What a tester of the fix found

A standby with no holds followed 25 rounds of 25. Without the fix, it followed 11.
