# L467: a backup of 0.2.0 was pruned for a namesake with as much data

## Status

Fixed.

## How it showed

0.2.0 backed up a VM with 4 MiB of data. The VM was deleted, and 0.2.0 backed up a new one of that name, with 4 MiB of other data. `prune --keep-last 1` then deleted the first VM's only backup, and exited with 0 (D5).
With 5 MiB in the second, both stayed. Equal amounts are not rare: any two disks of one size have them once they are written in full.

## Cause

Backups of 0.2.0 name no volume. Two with the same size and amount of data counted as one volume's, so that each `--full` of an idle VM would not be kept for ever.

## Fix

That holds only for blank disks, which have nothing to lose. To compare the data would have told the rest apart, but each pruning would then have read both backups.

## Tests

`a_backup_without_identities_outlives_a_namesake_with_as_much_data`.

## Cost

The backup before each full one of 0.2.0 stays until it is deleted by hand. That was already so unless the amounts were equal.

## What a tester found

Two namesakes that 0.2.0 backed up from one image both outlived a pruning, since equal data shares no pack.
One lead was not tried: a shared pack still counts as proof of one volume, and a namesake may resume a run whose hold was left after its backup was listed. [L904](L904-a-twice-restored-disk-passed-for-scratch.md) deals with it.
