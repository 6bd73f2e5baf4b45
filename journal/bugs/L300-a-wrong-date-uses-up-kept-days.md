# L300: one backup under a wrong clock made pruning delete those of earlier days

## How it showed

A tester of the operator's tools made one backup while a controller's clock was on another day, between two right ones. `prune --keep-daily 3` kept those three, and deleted the only backups of the two days before (B15, C8, D5). No release has this bug.

## Cause

The rules counted runs of backups with one date. Since [H191](H191-future-backups-must-all-go.md) the list is not in the order of dates. A wrong date split its day in two, and was a third itself.

## Fix

A day, week or month counts only if it is later than the run before it, and earlier than all after it. The other runs' last backups are kept too, until enough later periods have counted.

A wrong clock that passes midnight still counts a day, as a right one would.

## Tests

`backups_with_wrong_dates_use_up_none_of_the_days_that_are_kept`, and the tester's script.

## Cost

More backups are kept for as long as dates keep going back, and for the rule's length after that.

## What a tester of the fix found

Past dates, and repeated future ones, cost no kept day.
