# W22: the recipes took the disks from the only living guest

## How it showed

In post-copy, virsh lost touch with the destination, and the script aborted, though the guest ran there. With plain QEMU, the guide said to finish a migration whose destination had died while loading.

The review that made the list found it.

## Cause

The script took a guest that the source lists for one that can run there. QEMU's source says "completed" once it has sent everything, unless it has a return path.

## Fix

The script never aborts once the source speaks of post-copy. While the destination can't be asked, it aborts only if the guest is running at the source, or paused by a user or an I/O error.
Otherwise it exits with 3. QEMU's recipe turns `return-path` on.

## Tests

- `a_guest_that_runs_at_its_destination_keeps_its_disks_when_virsh_loses_touch_with_that`
- `a_guest_whose_destination_fails_to_load_it_can_go_on_at_the_source`

## Cost

Some failures that ended with 1 now end with 3, after 30 s, and need somebody to look.

## Review

By reading: each state that the source can report, with the destination there, gone or silent. Both tests were rerun. Nothing was found.
