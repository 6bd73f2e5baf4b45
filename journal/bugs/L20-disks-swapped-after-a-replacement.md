# L20: QEMU's recipe swapped a guest's disks once one had been replaced

## How it showed

A guest had one disk unplugged and another plugged in. After its next migration it read and wrote two disks in each other's place, and every command had succeeded.

The review that made the list found it.

## Cause

QEMU matches devices by PCI address. The printed options had none, so the destination gave them out in the attachment's order, while the source had put the new disk in the hole.

## Fix

Each disk has a slot for as long as it is attached: the lowest that is free when it joins. Its name, `id=` and `addr=` are printed from that. The slot is in the
label of each grant, so a rebuild of the catalog keeps it. A disk that was plugged in with no address lands, as a rule, below the first slot's, where no destination has a disk, so QEMU fails that migration.

## Tests

- `a_guest_that_has_had_a_disk_replaced_finds_each_disk_in_its_place_after_a_move`
- `a_disk_keeps_its_name_and_address_through_moves_and_a_rebuild_of_the_catalog`

The first sometimes failed in its own set-up, "until the guest used both". If the disk left between the guest's `[ -b /dev/vdc ]` and its `dd of=/dev/vdc`, dd made
a plain file of that name, and the next disk got no node. A probe found that file after 2 of 20 unpluggings. The guest now removes it.

## Cost

One more byte in a grant's label, and a field in the catalog. The printed options fit 23 disks, where about 28 fitted before, and take the addresses from 8 up.

## Review

By reading: slots through a removal, a migration and a rebuild. Both tests were rerun. Nothing was found. Baton can't see the guest, so a disk that is replaced in Baton
and not in QEMU still gives way to the new one, at its address, in the next migration.
