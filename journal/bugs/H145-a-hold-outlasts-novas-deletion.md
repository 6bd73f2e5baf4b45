# H145: with libvirt out of reach, a hold outlasts Nova's deletion

## How it showed

A tester of Cinder took libvirt's socket away as a busy guest left. The deletion of the source's attachment got 409, which Nova only logs, and the guest's writes stayed held (B7, O12).

## Cause

Nothing can say where the guest is. The calls are those of L75, one for one, in which the destination's copy was stale.

## Fix

The two histories of [T45](T45-a-restart-leaves-writes-held.md) give the same logs, and Nova makes the same deletion in both, since the source has no guest.
A finish loses an acknowledged write in one, and an abort stops the only guest in the other. We first concluded that no fix is safe. A reviewer found other evidence, in libvirt's log, and T45's hook passes that on.

## Tests

`test_a_source_is_detached_though_its_libvirt_cannot_say_that_the_guest_has_left`.
