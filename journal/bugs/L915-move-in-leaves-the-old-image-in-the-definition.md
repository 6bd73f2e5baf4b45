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

If a run is killed between the switch and the new definition, and the guest stops before the next run, the next boot can still open the old image. The next run says so, and deletes nothing.

## What it cost

Some domains that were moved in are now refused, with the way on. A run makes about 40 more calls of `virsh`.

## Tests

`disks_that_the_definition_has_renamed_are_found_by_their_sources`, `a_switch_is_found_though_libvirt_still_shows_its_copy` and `a_guest_that_could_boot_on_its_old_disk_or_not_be_restored_is_refused_untouched`.
