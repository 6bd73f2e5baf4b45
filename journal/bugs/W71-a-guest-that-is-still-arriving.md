# W71: the script took the disks from a guest that was still arriving by post-copy

## How it showed

A tester ran the script with `--postcopy` for a guest whose last move had not ended. libvirt moved nothing, but the script switched the disks to a host with no guest.

## Cause

The watcher of L33's fix took any mention of post-copy at the source for its own move, and so also `running (post-copy)`.

## Fix

The watcher looks for `paused (post-copy`, and the script does not begin for a guest that is in post-copy.

## Tests

`a_guest_that_is_left_in_post_copy_is_not_given_up_and_keeps_its_disks_until_it_has_arrived` failed without the fix.

## Cost

None.

## Review

A tester reran the first case: the script exited with 1, and the guest kept its disks. A guest whose post-copy had failed was refused too, and could be moved once it had arrived. In 24 moves with `--postcopy` and random faults, no synced write was lost.
