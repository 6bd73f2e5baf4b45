# L78: a deleted VM's last backup was pruned for a blank namesake's

**Status:** fixed.

## Problem

A tester of backups deleted a scheduled VM, and made a blank one of that name. The worker's next pruning deleted the old VM's only backup. Retention counted backups by the VM's name alone.

## Decision

A manifest records each volume's identity, and the rules count each volume's backups apart. See [the design](../whole-backups.md), also for the manifests of 0.2.0.

**Tests:** `repositories::faults::a_backup_is_not_pruned_for_a_namesake_on_this_cluster_or_another`, and `backups_without_identities_expire_for_their_own_volume_and_not_for_a_namesake`.

**Cost:** What the rules keep of a volume that is gone stays until it is deleted by hand. A restored or salvaged volume is a new one. Manifests and the API's snapshots gain fields, which 0.2.0 ignores.

## What a tester of the fix found

A backup of 0.2.0 outlived its namesake's pruning. A scratch disk ended all pruning (H176).
