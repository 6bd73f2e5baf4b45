# L924: two growths at once shrink a guest's disk

## Status

The shrinking could not be shown. Growths from different machines now take turns all the same.

## Who found it

A reviewer, by reading.

## How it showed

It didn't. We gave QEMU 7.2 the order that the slower growth would give: `block_resize` to 128 MiB, on a disk of 256 MiB. The disk kept its size, and its end could be read.
We tried NBD alone and under `raw`, `luks`, `throttle` and `copy-on-read`, and a block device alone and under `raw`. Only a regular file shrank.

## Cause

QEMU can't shrink an export or a block device, and takes the size from that afterwards. `volume grow` refuses [any stack with a size of its own](L76-a-growth-shrinks-a-guests-disk.md).

But the lock among growths covered one machine. So by reading, a second machine's growth could end the first one's pause early, or remove the note that holds a migration back.

## Fix

The note in QEMU is exclusive, and names its machine. A growth replaces its own machine's note at once, since it has that machine's lock. It waits for another's for 40 s, and then takes that growth for killed.

## What it cost

After a growth has been killed, the next one from another machine waits for 40 s.

## Tests

`a_late_order_of_a_smaller_growth_does_not_shrink_a_guests_disk` pins what QEMU does. `a_growth_waits_for_that_of_another_machine` fails without the fix.
