# H171: before finalising, a rebuild forgets an idle VM's standby

A tester of backups found it. L77's fix had caused it.

## How it showed

The last update had nothing to write. After a rebuild from an old catalog there was no standby to promote.

## Cause

The rebuild believed an update's attachment only if that had written.

## Fix

It also believes one that has taken its snapshot. That must have a higher number than the attachment's generation: one of the same name that is made after a promotion may follow a VM's writes.

## Tests

`an_idle_vms_standby_outlasts_an_old_catalog_before_finalising`, and `an_updates_attachment_that_comes_again_after_a_promotion_is_not_believed`.

## Cost

None.
