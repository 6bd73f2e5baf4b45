# L93: one disk of a stopped VM was backed up as all of it

**Status:** fixed.

## Problem

A tester of workers ran `backup create db` while the VM, with disks `db` and `db-data`, was detached. It fell back to the volume `db`, and pruning then deleted the backups that had both.

## Decision

That is refused while another disk of the last backup exists. A worker never falls back. No backup expires for one that lacks any of its volumes.

**Tests:** `repositories::faults::one_disk_of_a_stopped_vm_does_not_pass_for_all_of_it`.

**Cost:** A backup of just that volume needs `--snapshot`.

## What a tester of the fix found

The refusal's own advice ended the guard (L131).
