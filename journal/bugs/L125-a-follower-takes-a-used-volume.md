# L125: a follower overwrites an unrecorded volume that a VM has had

A developer found it while fixing H126.

## How it showed

A follower was killed just after making a volume. A VM used that, and the next update wrote over it.

## Cause

The creation was repeated with success, so the volume passed for a new one.

## Fix

A volume that has ever been attached is not taken for new.

## Tests

`a_follower_spares_such_a_volume_once_a_vm_has_had_it`.

## Cost

One call for each new volume.
