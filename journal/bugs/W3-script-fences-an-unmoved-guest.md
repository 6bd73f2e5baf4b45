# W3: the script for libvirt fenced a guest that had not moved

## How it showed

With `--help` among the options, the script took the disks from the running guest and exited with 0. It also exited with 1, "aborted or never began", while its migration was open.

The review that made the list found it.

## Cause

It took virsh's success for a move, and ignored an abort that failed.

## Fix

It begins only for a guest that the source lists, and finishes only once the source no longer does, or can't be asked while the destination lists it. If the abort after a failed beginning fails too, it exits with 3.

## Tests

- `the_script_for_libvirt_leaves_the_disks_with_a_guest_that_virsh_did_not_move`
- `the_script_for_libvirt_does_not_exit_with_1_while_its_migration_is_open`

## Cost

Three more calls of virsh, none of them in the blackout.

## Review

By reading: each answer of the two libvirts, with virsh succeeding and failing. Both tests were rerun. Nothing was found.
