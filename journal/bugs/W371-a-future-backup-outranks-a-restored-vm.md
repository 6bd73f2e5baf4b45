# W371: a backup from the future outranks those of a restored VM

## How it showed

A tester of backups found it. One backup is made while the clock is ahead. The clock is set right, the VM is restored in place, and three backups are made with `--snapshot`. A restore with no id gives the first of the four, and so does a promoted standby, with no warning (C8, D6). The newest backups are not pruned.

## Cause

`of_earlier_snapshots` orders only snapshots that share a volume, and restored volumes are new ones. So the dates decide.

## Fix

None has been tried, for lack of time. One could mark each listed backup of this cluster that is dated after the controller's present time, and whose volumes are gone.
One backup without `--snapshot` becomes the newest, and later ones sort after it.

## Tests

None yet: the code is reached only through a real cluster, and there was no time to show that such a test is steady.
