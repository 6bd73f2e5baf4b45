# W931: a VM migrates onto a salvaged copy

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A KubeVirt VM's volume was salvaged. The lost nodes returned, and the VM ran on with the old volume. Its next migration arrived on the new one, which lacked its later writes.

## Cause

The attacher went by the volume's name, which a salvage gives to the new volume. So it connected that to the running launcher, and the next migration took it along.

## Fix

The planner's rule 7 (`csi/src/attacher/plan.rs`). A launcher has lost a volume if it has a connection to one that has given up the disk's name. It has also if its pod has been granted the disk and it has no such connection, as after a salvage during a migration. Nothing is then connected for its VM until that launcher has ended, and an event says to restart the VM.

## What it cost

Such a VM can't be migrated until it is restarted. A launcher whose connection an operator has deleted gets no other.

## Tests

The case [`salvage_then_migration`](../../crates/baton/tests/cases/salvage_then_migration.sh), and `a_vm_whose_disk_was_salvaged_is_connected_nowhere_until_it_restarts`.
