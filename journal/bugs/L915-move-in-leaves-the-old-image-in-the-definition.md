# L915: move-in leaves the old image in the definition

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

The definition had a pending edit that made `sda` into `vda`. `move-in` exited with 0, and the next boot opened the stale image.
In a second case libvirt was killed as it cleared up after the switch, and went on showing the copy. Two more runs corrected nothing.

## Cause

Disks were matched by target. QEMU's word was ignored for a disk that libvirt showed as being copied. And a run that refused to move one disk did not correct the definition for another.

## Fix

[Disks are matched by source, and each run first settles what has switched.](../moving-in.md) It reads the definition back before it exits with 0.
It refuses a domain with snapshots or checkpoints, and a definition in which it can't be sure of a disk.

A switch and the new definition can't be one step. So before each switch, the definition gets a *guard*: a firmware entry whose file does not exist, so that no boot succeeds (`move_in/guard.rs`). The definition that has the volume lacks it.
After a kill, the next run lifts the guard if the guest still runs, or if the definition no longer has the old disk. Otherwise nothing shows which is newer, and it asks the operator.

To name the volume in the definition *before* the switch would need no operator, but a copy that failed afterwards would be booted.

## What it cost

Some domains that were moved in are now refused, with the way on. After a kill at the switch, the domain starts only once the command has run again. It needs libvirt 6.5. A run makes about 40 more calls of `virsh`.

## Tests

`disks_that_the_definition_has_renamed_are_found_by_their_sources`, `a_switch_is_found_though_libvirt_still_shows_its_copy` and `a_guest_that_could_boot_on_its_old_disk_or_not_be_restored_is_refused_untouched`.
`a_guest_that_stops_after_a_run_was_killed_at_its_switch_does_not_boot_on_its_old_disk` shows the guard.
