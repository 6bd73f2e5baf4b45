# L200: pruning still took a removed data disk for scratch

A tester of the fix of L160 found it.

## How it showed

A data disk was removed, and a swap disk of its size was added, with a new name at each boot. Pruning deleted every backup of the data (D5).

## Cause

Place and size are a guess. No narrower rule helps, since a VM that is given one data disk after another looks the same.

## Fix

Only a volume with the same name is a replacement.

## Tests

`a_removed_disk_keeps_its_backup_though_a_scratch_disk_takes_its_place`. H176's test now expects a renamed scratch disk to keep its backups.

## Cost

A VM whose scratch disk has a new name at each boot keeps backups of each boot until they are deleted. Pruning names them.

## What a tester of the fix found

A tester who had fifteen minutes for this and eleven other fixes could not break it on real processes.
