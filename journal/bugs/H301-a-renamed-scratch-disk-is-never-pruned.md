# H301: a scratch disk with a new name at each boot keeps its backups

## How it showed

**Open.** It is the cost of [L200's fix](L200-place-and-size-are-a-guess.md). Each boot's last backups stay, whatever the rules say (D5).

## Cause

Such a VM makes the same calls and backups as one that is given one data disk after another.

## Fix

None is safe. Whatever prunes the first deletes the only backups of the second's removed disks. Only the user knows which it is, and says so by keeping a scratch disk's name.

## Tests

`a_scratch_disk_that_has_a_new_name_at_each_boot_keeps_no_backups`, which is expected to fail.
