# L76: `volume grow` shrank a running guest's disk

## How it showed

A tester of clients put a thin qcow2 image of 1 GiB on a volume of 64 MiB, and grew that to 128 MiB with `--domain`. The guest's disk was cut to 128 MiB, with exit 0.

## Cause

The command gave the volume's size to the top node of the guest's disk, whatever its driver. QEMU's `block_resize` shrinks as readily as it grows.
So the slower of two growths at once could also undo the larger one, on a plain disk.

## Fix

Every node of the disk must map the volume straight: no image format but LUKS, and no offset or fixed size. Otherwise the command is refused before anything changes.
It also reads the disk's size before each order, and leaves a larger one alone. Growths of one volume take turns on each machine.

## Test

`growth_resizes_only_a_guests_disk_that_is_the_whole_volume`.

## Cost

One more call to QEMU for each try. QEMU has no conditional resize, so growths from two different machines can still cross within that one call.

## What a tester of the fix found

Nothing shrank in 14 stacks of nodes through `--qmp`, where 0.2.0 shrank four. An explicit `offset: 0` is refused too.
