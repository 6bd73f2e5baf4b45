# W4: partly fixed: a migration is called aborted although the destination has switched and written

## How it showed

The destination's first write switched a VM, and its lead volume was salvaged before a controller had looked. `abort` answered 200, though the destination owned the other disk. The first fix of K2 made that worse: the abort then took that disk from the destination.

## Cause

A salvage forgets all owners, so the lead's silence passed for an abort. The other disks' `TooLate` was ignored, or put down to a hostile host.

## Fix

If the lead no longer remembers the source, the other disks are asked before anything is withdrawn or closed. If any has had the destination as its owner, the migration has switched.

Still open: if all of a VM's disks have been salvaged, no log can tell, and the migration is called aborted. Both ends are fenced from every disk by then. A true answer needs a state that says "unknown".

## Tests

`a_migration_that_has_switched_is_not_called_aborted_after_its_lead_is_salvaged`. What is open: `a_switch_of_a_vms_only_disk_is_not_taken_for_an_abort…`, which is expected to fail.

## Cost

Such an abort needs a majority on every disk before it closes the destination's export.

## Review

By reading only. A look, a claim and a withdrawal all come to the same check, and a claim that races with it is caught by `TooLate` before the export is closed. Nothing was found beyond what is open.
After the lead's salvage, a hostile destination that has claimed another disk is taken to have switched.
