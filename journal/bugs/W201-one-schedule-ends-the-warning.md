# W201: setting one schedule ends the warning about all the lost ones

A tester of backups found it, in L81's fix.

## How it showed

Before finalising, a catalog with two schedules was lost, and one was set again. The other VM had no more backups, and `baton status` was ok.

## Cause

The rebuild left one note, which any change of any schedule removed.

## Fix

The notes name the VMs that have a backup's snapshot and no schedule, and those whose schedule is from an old catalog. Setting or deleting a VM's schedule takes only its name off.
A change of the default, which covers every VM that has no schedule, ends the first list.

## Tests

`each_schedule_in_doubt_is_named_until_it_is_seen_to`.

## Cost

None.
