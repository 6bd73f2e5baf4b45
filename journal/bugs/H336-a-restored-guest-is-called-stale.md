# H336: a paused guest that was saved and restored was called a stale copy

A tester of libvirt found it. 0.2.0 has it.

## How it showed

After `virsh suspend`, `managedsave` and `start`, the script exited with 3 (O11).

## Cause

libvirt 9.0 says `paused (migrating)` of such a guest, as of a source that has sent its guest away.

## Fix

Such a guest moves if it uses the attachment's sockets and its QEMU's disks are active. A source that has sent its guest away has given them up. An abort no longer resumes a guest that was paused before the script began.

## Tests

`a_paused_guest_moves_once_and_is_then_neither_grown_nor_moved_until_it_has_run`.

## Cost

None.

## What a tester of the fix found

Guests that were saved and restored, paused or running, grew and moved. One that was started paused moved too.
