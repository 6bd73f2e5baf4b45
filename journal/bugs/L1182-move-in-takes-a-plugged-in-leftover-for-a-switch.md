# L1182: move-in takes a plugged-in leftover for a switch

## Status

Fixed. It came with the fix of [L915](L915-move-in-leaves-the-old-image-in-the-definition.md), and was in no release.

## Who found it

An independent tester.

## How it showed

`move-in` was killed in its copy. The operator aborted the job, and plugged the leftover volume into the guest to look at it.
The next run put that half-copied volume into the definition, and cleared its unfinished mark. The next boot had count 60, where the guest had written 152.

## Cause

A noted move counted as switched if QEMU had any disk on its export.

## Fix

Each note has the disk's target in the running domain, and only that disk can make the move count as switched.

The leftover could still be plugged in under the old disk's own target. So the note also has libvirt's index of the copy, which a switch keeps, and which no disk that is plugged in later gets.

## What it cost

If a run is killed just as its copy begins, and somebody then switches by hand, the next run can't tell. It asks, unless the definition has the volume already.

## Tests

`a_leftover_volume_that_is_plugged_in_is_not_taken_for_a_switch`, and the case [`plugged_leftover_passes_for_a_switch`](../../crates/baton/tests/cases/plugged_leftover_passes_for_a_switch.sh).
`a_leftover_volume_that_is_plugged_in_its_old_disks_place_is_not_taken_for_a_switch` shows the second way.
