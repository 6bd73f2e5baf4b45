# W51: a block device gave its owner EIO when the nodes were full

## How it showed

A tester filled the nodes through `/dev/nbd0`, in a guest. The write got EIO. QEMU pauses a guest for ENOSPC and passes EIO on, so under Nova the guest's file system would fail.

## Cause

The kernel's driver makes EIO of every error.

## Fix

The agent holds a device's request that lacks room, and tries it again each second, for as long as its connection lasts. Other requests get past it. Sockets still get ENOSPC.

## Tests

`only_a_devices_write_waits_for_room_and_only_while_its_connection_lasts`.

## Cost

A device's writes wait for as long as its volume is full, as a paused guest would. The agent keeps their data meanwhile, up to the kernel's queue for each device.

## Review

A tester filled a device in a guest. The write was held, a read and a trim got past it, and it then landed with the right data and no error. An earlier, longer run on busy cores ran out of its time after the trim.
