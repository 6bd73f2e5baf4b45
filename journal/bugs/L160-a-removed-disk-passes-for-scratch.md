# L160: pruning took a removed data disk for scratch

A tester of the fix of H176 found it.

## How it showed

A VM had a root, a data disk, and a swap disk of the same size that was new at each boot. The data disk was removed. Two boots later, pruning deleted every backup of it, in silence (D5).

## Cause

The swap disk moved up into the data disk's place, and passed for its replacement.

## Fix

Place and size name a replacement only if nothing else fits: the VM has as many disks as before, the new one's name is new, and no other disk of that size has left.

## Tests

`a_removed_disk_keeps_its_backup_though_a_scratch_disk_takes_its_place`.

## Cost

See [L200](L200-place-and-size-are-a-guess.md), whose fix has replaced this one.
