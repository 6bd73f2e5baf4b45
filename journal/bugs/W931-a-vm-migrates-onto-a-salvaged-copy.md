# W931: a VM migrates onto a salvaged copy

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A KubeVirt VM's volume was salvaged. The lost nodes returned, and the VM ran on with the old volume. Its next migration arrived on the new one, which lacked its later writes.

## Cause

The attacher goes by the volume's name, which a salvage gives to the new volume (`csi/src/attacher/plan.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

A VM's launcher keeps the volume ids that it began with.

## Test

The case [`salvage_then_migration`](../../crates/baton/tests/cases/salvage_then_migration.sh) is expected to fail.
