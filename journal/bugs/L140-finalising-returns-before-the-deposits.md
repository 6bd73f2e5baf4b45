# L140: a finalisation returns before the schedules and standbys are deposited

A tester of backups found it, in L81's fix.

## How it showed

The catalog was lost just after `baton upgrade finalise`, and a schedule of 0.2.0 was gone. One that was deleted at that moment came back with an old catalog.

## Cause

Only a loop in the background deposited the rows of version 19. Deleting a row that it had not reached changed no slot, so no node heard of that.
It also filled a slot a row at a time, though a rebuild takes any slot that it finds to be whole.

## Fix

A finalisation is answered once a majority has every slot and the seal. Until the seal is there, each change writes its slot, with all of that slot's rows.

## Tests

`finalising_ends_only_once_the_nodes_have_the_schedules` and `a_schedule_that_is_deleted_just_after_finalising_stays_deleted`. None has two undeposited rows in one slot.

## Cost

If there are schedules or standbys, finalising takes up to 257 flushes on a majority of the nodes. If those fail, the version is final all the same, and the command must be repeated.
Until the seal is there, each change reads both tables.
