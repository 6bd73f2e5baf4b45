# W452: a restore by name silently lacked a disk

## How it showed

A snapshot of one of a VM's two disks was backed up under the VM's name. A restore by name made that one volume, and exited with 0 (D1).

## Cause

The manifest said what it left out, but only standbys looked.

## Fix

A restore by name refuses such a backup, and names the newest that has all disks. With `--only` it refuses only for a disk that is asked for. By id it warns.

A disk that no backup has had yet is another matter, since the VM may have gained it after the snapshot, or its owner may never back it up. A backup records those apart, and a restore names them.

## Tests

`a_restore_by_name_refuses_a_backup_that_is_known_to_lack_a_disk`

## Cost

None.

## What a tester of the fix found

No restore by name lacked a disk in over seventy [stories](../backup-stories.md).
