# H330: a growth killed a guest that had been moved while paused

A tester of libvirt found it. 0.2.0 has it.

## How it showed

`volume grow --domain` made QEMU 7.2 fail an assertion, and the guest's memory was gone (D21).

## Cause

After a migration, QEMU's nodes are inactive until the guest first runs. `block_resize` asserts that they are not.

## Fix

The command refuses such a guest before it grows the volume, and says to repeat it once the guest has run.

Neither libvirt's reason, `query-status` nor `query-migrate` tells such a guest from one that has run and been paused again. Its device's permissions in `x-debug-query-block-graph` do. That call is marked unstable, so the command prefers the field `active` where QEMU has one, which 7.2 does not.

## Tests

`a_paused_guest_moves_once_and_is_then_neither_grown_nor_moved_until_it_has_run`.

## Cost

Such a guest must run for a moment before its disk can grow.

## What a tester of the fix found

Moves and growths of running and paused guests worked with virtio, SCSI, IDE, SATA, USB, I/O threads, CD-ROMs, throttling and LUKS. Only the guest that had not run since it arrived was refused, and it survived.
