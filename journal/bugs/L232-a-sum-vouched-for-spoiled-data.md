# L232: a qcow2 backup's sum vouched for data that was spoiled as it was written

## How it showed

A review of admitted limits found it. With a `qemu-io` that changes a sector, `snapshot backup` exited with 0, and the file matched its sum (S7).

## Cause

The sum was made from the file alone.

## Fix

The pass that makes the sum compares each cluster with the snapshot.

## Tests

`a_backup_that_is_spoiled_as_it_is_written_gets_no_name`

## Cost

A qcow2 backup reads what it copies twice from the cluster.

## What a tester of the fix found

28 chained backups with odd sizes, growths, trims and empty increments all matched a model. None was wrongly refused.
