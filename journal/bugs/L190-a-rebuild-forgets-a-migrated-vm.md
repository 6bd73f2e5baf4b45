# L190: a rebuild forgot a running VM whose source was fenced

A tester who checked a record of requests against the promises found it.

## How it showed

A controller died as it deleted a held migration's last source connection, and its catalog was lost. After the rebuild the VM had no attachment. Its guest's writes hung, and its volume could be deleted (O6, B8).

## Cause

The fix of L111 releases the source before the switch. A rebuild took a log with no owner for a detached volume.

## Fix

A held offer stands for its released source, unless the lead has withdrawn it. The migration is recovered as open, with the source's connections closed, and the reconciler ends it.

## Tests

`a_held_migration_is_recovered_whole_though_its_source_is_fenced`.

## Cost

None.

## What a tester of the fix found

160 VMs of three disks met a rebuild at a random step. No data was wrong, and no attach was left half done. One got stuck, which is H242.
