# K13: a project could add its volume to another project's VM

## How it showed

A tenant attached its own volume under a victim's instance UUID. The victim could then not be attached elsewhere, and a write to the tenant's volume could fence it.

The review that made the list found it.

## Cause

Cinder checks only the volume's owner, and the driver named Baton's attachment after the instance alone.

## Fix

The name has the volume's project too. Refusing the second project would not do, since the intruder could come first.

## Tests

- `test_another_projects_volume_cannot_keep_a_vm_from_moving`
- `test_a_write_to_another_projects_volume_does_not_fence_a_vm`

## Cost

An instance's volumes of two projects no longer switch as one.

## Review

By reading only. The project comes from the volume's row, which the caller can't choose, and leftovers are cleared only within that project's attachment. Nothing was found.
