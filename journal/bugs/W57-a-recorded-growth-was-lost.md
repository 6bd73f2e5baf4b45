# W57: a rebuild lost a growth that was only recorded

## How it showed

A volume with no majority was extended, and Cinder reported success. After a rebuild of the catalog it had its old size for good. The reviewer of [W26](W26-a-growth-that-half-happened.md) found it by reading, and the author showed it.

## Cause

Only the catalog had the new size. A rebuild dropped it even if the old catalog was still there.

## Fix

A rebuild keeps a growth that the old catalog has. If that is lost too, Baton has promised nothing, since its call got 503. But Cinder has, and has the size.
So the driver extends a volume that is too small before each connection. A guest sees a growth that was put off only at its next connection in any case.

## Tests

`a_growth_that_is_only_recorded_outlasts_a_rebuild…`, and Cinder's `test_a_volume_has_its_size_though_baton_has_forgotten_its_extension`.

## Cost

One more call for each connection under Cinder. Until then, Baton shows the old size.

## Review

A tester read the change, and found nothing. It was not run.

A tester recorded three growths with all nodes down, and all were completed after a rebuild. A later rebuild from a backup that still had them neither grew a new, smaller volume of the same name, nor shrank one that had grown further. Cinder's part was not run.
