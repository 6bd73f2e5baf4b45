# W4: a migration is called aborted although the destination has switched and written

## How it showed

The destination's first write switched a VM, and its lead volume was salvaged before a controller had looked. `abort` answered 200, though the destination owned the other disk. The first fix of K2 made that worse: the abort then took that disk from the destination.

The review that made the list found it.

## Cause

A salvage forgets all owners, so the lead's silence passed for an abort. The other disks' `TooLate` was ignored, or put down to a hostile host.

## Fix

If the lead no longer remembers the source, the other disks are asked before anything is withdrawn or closed. If any has had the destination as its owner, the migration has switched.

If all of a VM's disks have been salvaged, no log can tell. The migration then ends in a fifth state, `unknown`, and `switch`, `finish` and `abort` get 409. Both ends are fenced from every disk by then.
A rebuild over an old catalog had the same fault, as the author found by reading, and now follows the same rules.

## Tests

`a_migration_that_has_switched_is_not_called_aborted_after_its_lead_is_salvaged`. `a_switch_of_a_vms_only_disk_is_not_taken_for_an_abort…` and `a_rebuild_does_not_call_a_migration_aborted…`.

## Cost

Such an abort needs a majority on every disk before it closes the destination's export. Clients may meet a new state, also for a migration that had in truth not switched.

## Review

By reading only. A look, a claim and a withdrawal all come to the same check, and a claim that races with it is caught by `TooLate` before the export is closed. Nothing else was found. The state `unknown` came later, and is not yet reviewed.
After the lead's salvage, a hostile destination that has claimed another disk is taken to have switched.

A tester salvaged a VM's only disk during its migration, before and after the switch. Both ended as `unknown`, `abort` got 409, the source was fenced, and the volume could be attached again with its last write. A salvage before the attachment does not make later aborts `unknown`.

A tester switched a VM with two disks while no controller ran, and salvaged both, in either order. Between the salvages `abort` or `finish` got 503. Afterwards the state was `unknown`, all three calls got 409, neither host could write, and both disks had the destination's data. By reading, the script for libvirt resumes no guest when its abort is refused. The rebuild's rule was only read. Nothing was found.
