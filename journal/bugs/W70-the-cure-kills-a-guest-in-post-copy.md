# W70: the guide's cure killed a guest that was in post-copy

## How it showed

A tester reset virsh's connections during post-copy. The script ended with 3, and the guide said to destroy the source. That still had part of the guest's memory, so the guest hung for good.

## Cause

Since L33's fix the migration is `switched` as post-copy begins, and the guide's row for that had no word on post-copy.

## Fix

The script's last line says that the guest needs both ends, and the guide begins with that case.

## Tests

`a_guest_that_is_left_in_post_copy_is_not_given_up_and_keeps_its_disks_until_it_has_arrived` checks that line. It fails without the fix, though at W71's step, which comes first.

## Cost

None.

## Review

A tester reran the first case, and the script's last line was right. They then broke QEMU's stream in post-copy, and followed the guide. libvirt refused its `virsh migrate --postcopy --postcopy-resume`, in 2 of 2, and the guest stayed frozen. With `--live` added it recovered, lost no synced write, and could be moved back. The source keeps its old definition after that.
The script also says "destroy neither" when the destination's guest is already gone, though the guide does not.
