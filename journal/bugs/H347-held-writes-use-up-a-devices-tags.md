# H347: on full nodes, held writes stop a block device's reads and trims

## Status

Open. It loses no data.

## How it showed

A tester who checked clients' records found it in a guest, on 0.2.0 too. With 128 writes to new space in flight, as from one direct write of 32 MiB, no read or trim of that device was answered until another volume was deleted.

## Cause

The agent holds a device's writes that lack room ([W51](W51-eio-from-a-full-device.md)). Each keeps one of the kernel's 128 tags.

## Fix

None was built. Only an answer frees a tag: success would be a lie, and the kernel makes EIO of any error.
A higher `max_sectors_kb` would help with a few long writes, but not with many short ones, and would raise the memory that a device can hold.

## Tests

`writes_that_wait_for_room_leave_a_device_a_tag_for_reads_and_trims` is expected to fail. It shows the agent's part, with no kernel.
