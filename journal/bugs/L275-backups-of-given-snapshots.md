# L275: each new backup of a given snapshot was pruned at once

## How it showed

A tester of H191's fix made rounds of `snapshot create`, `backup create --snapshot` and `prune`, with a controller's clock ahead in two of them. Only those two backups stayed, and a restore gave old data (B15, C8).

## Cause

That fix orders a backup after all that were listed before its snapshot was taken. With `--snapshot` there is no such list, so the dates decided.

## Fix

One volume's snapshots are numbered in order. So a backup counts as older if it has a volume of the given snapshot, and a lower number. The same cluster would not be enough, since each controller has its own block of numbers.

A backup by release 0.2.0 is recognised only while the cluster has its snapshot. Where no volume is shared, the dates still decide.

## Tests

`a_backup_of_a_given_snapshot_is_newer_than_an_earlier_ones_from_the_future`

## Cost

A backup of an old snapshot reads the manifests that are dated after it.
