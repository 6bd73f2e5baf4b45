# W145: a standby's half-written volumes can be attached before its promotion

This is open. Testers of backups and of workers found it, beside H103 and L96.

## How it showed

A promotion failed after it had detached the volumes, and before it had reverted them. `attachment create` then gave them to a VM.

## Cause

Only an update's own attachment keeps VMs away, and a revert needs the volume detached. The controller never looks at a standby's record when it attaches.

## Options

None was tried. `Disks::record_joining` should refuse a volume of a standby that is not promoted. That needs a way from a volume to its standby, which a rebuild must restore.

## Tests

`no_vm_gets_a_standbys_volumes_before_its_promotion_has_ended` is expected to fail.
