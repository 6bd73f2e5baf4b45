# H334: an encrypted disk that copies on read was never shown its new size

A tester of libvirt found it. 0.2.0 has it.

## How it showed

`volume grow --domain` paused the guest for 5 s, and failed with "Cannot grow NBD nodes" (D21, D22).

## Cause

It read the size of the LUKS header from the top node alone, which was the filter. So it asked for 2 MiB more than there was.

## Fix

It looks at every node above the volume.

## Tests

`growth_reaches_a_guest_whose_encrypted_disk_copies_on_read`.

## Cost

None.

## What a tester of the fix found

An encrypted disk that copies on read grew to the right size, before and after moves.
