# H253: no drive could be added or removed once the data folder's disk had died

## How it showed

A tester of the store found it. The disk that was mounted on `data` died, and its drive was written off. `drive add` and `drive remove` then always failed with an I/O error.

## Cause

Both had to save `drives.toml` and the roster, which were on that disk.

## Fix

Once a drive inside `data` has been written off, a failed save no longer fails the command. The node logs it, and tries again every 5 s.
If it starts from the old files instead, it misses a drive that its indexes know, and asks for a write-off as for any missing drive.
A start with a blank data folder still forgets added drives: [H255](H255-a-blank-data-folder-forgets-drives.md).

## Tests

`the_drive_that_has_the_data_folder_is_replaced_when_it_dies`.

## Cost

Such a change is only in memory until the folder works again.

## What a tester of the fix found

The guide's steps work. A start from the old files held I/O until a current peer returned.
