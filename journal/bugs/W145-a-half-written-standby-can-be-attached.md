# W145: a standby's half-written volumes can be attached before its promotion

Testers of backups and of workers found it, beside H103 and L96.

## How it showed

A promotion failed after it had detached the volumes, and before it had reverted them. `attachment create` then gave them to a VM.

## Cause

Only an update's own attachment keeps VMs away, and a revert needs the volume detached. The controller never looks at a standby's record when it attaches.

## Fix

`backups/guard.rs` refuses a volume to all but an update, until its standby is promoted. The volume's `creator` points to the standby. Each save sets that, and so do a rebuild and a controller's start.
An index of its own would have needed version 20, and a scan would have slowed every attach.

A volume is not refused if its history shows that a VM had it last, or its log that a promotion has deleted its snapshot. Only 0.2.0 can have left it so.

## Tests

`no_vm_gets_a_standbys_volumes_before_its_promotion_has_ended`, `a_standby_of_the_last_release_is_guarded_through_each_rebuild`, and `a_record_that_the_last_release_has_brought_back_locks_no_vm_out`.
Cases that start a VM on a standby which is not promoted, such as L96's, now stop at that step.

## Cost

A drill needs a clone of the standby's snapshot. Before finalising, a lost catalog forgets the standby, and so its guard. A save reads each volume's row.

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). `a_standbys_guard_outlasts_the_catalog_after_an_upgrade_from_19` tests it.
