# L923: a new disk takes a removed one's PCI slot

## Status

Fixed from version 22, until all slots have been used or the catalog is rebuilt.

## Who found it

A reviewer, by reading.

## How it showed

A paused guest kept a vhost-user disk that was removed, and another volume was added. After a migration the guest went on writing its count, now to the new volume.
With NBD the same migration failed in three tries of three, most likely since QEMU could not flush the removed disk.

## Cause

An attachment gave out its lowest free slot, and a migration matches disks by address alone.

## Fix

An attachment remembers the last volume in each slot. A disk gets its own old slot, or else an unused one, or else the one that has been free for longest. The destination then lacks the removed disk's address, and the migration fails.

The first bus has only 23 addresses, so slots are used again in the end. A rebuild of the catalog forgets which were used.
Before version 22 nothing records them. Taking the slot above the highest would need no record, but a disk that leaves for a revert would come back under another name in its guest.

## What is left

QEMU matches a migration's devices by address, and sends neither a disk's serial nor its source. So once each address has been used, a new disk must share one with a removed disk, or be refused.
Baton does not hear whether a guest has let go of a disk. To refuse would stop each VM that has ever had 23 disks, nearly all of which have let go.

## What it cost

A few bytes in each attachment's row. A disk that replaces another no longer gets its address, or its target under libvirt.

## Tests

The case [`new_disk_takes_a_used_slot`](../../crates/baton/tests/cases/new_disk_takes_a_used_slot.sh), and the test in `control/src/attachments/slots.rs`.
`a_new_volume_never_gets_the_address_of_one_that_its_guest_may_have_kept` shows the rest, and is expected to fail.
