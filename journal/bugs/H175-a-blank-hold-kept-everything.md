# H175: a killed restore kept a full repository full

**Status:** fixed.

## Problem

A tester of repositories killed a restore from a full repository. Its empty hold, from the fix of H122, kept all of the VM's objects for a week, and release 0.2.0 called it damaged.

## Decision

The hold's name has the backup's id. That backup does not expire, and all else is freed. The name has an ending that 0.2.0 ignores.

**Tests:** `a_blank_hold_keeps_its_own_backup_and_no_other`.

**Cost:** The backup stays listed until the pruning after the one that gives the hold up. If it is deleted by hand, nothing of that VM is freed until the hold goes, as by `prune --abandon-after`.
