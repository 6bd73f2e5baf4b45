# W78: a failed import called a volume that was there before a leftover

## How it showed

A tester of [W74's fix](W74-an-import-leaves-an-empty-volume.md), which had caused it, imported to a name in use while etcd was down. The error said that the volume may be left, and to delete it if so.

## Cause

The command first asked for the status, which needs no catalog and says nothing of the name.

## Fix

It first asks for the volume, and goes on only if there is none.

## Tests

`an_import_without_a_catalog_takes_no_volume_for_its_leftover` failed without the fix.

## Cost

None.

## Review

A tester reran the case. With etcd down the import exits 7, with no advice to delete. With too few nodes it still says that the volume may be left, but only of a name that was free.
