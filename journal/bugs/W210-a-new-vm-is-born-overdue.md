# W210: a new VM with an old name is overdue at once

**Status:** fixed.

## Problem

A tester of reports used a deleted VM's name again two periods later, and got that warning (D5, O10). Since the fix of W174, a resting job woke with its old times for any VM of its name.

## Decision

A resting job starts afresh if the VM has none of its volumes. It rests on until the VM has a disk to tell by. A job that never rested, as under a VM's own schedule, keeps counting.

**Test:** `repositories::times::a_new_vm_is_not_overdue_for_its_namesake`.

**Cost:** A VM that gets all new volumes at each start is overdue only after running for one and a half periods.
