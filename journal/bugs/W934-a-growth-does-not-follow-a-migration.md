# W934: a growth does not follow a migration

## Status

Fixed, but for the small growths below.

## Who found it

An independent tester.

## How it showed

A vhost-user-blk disk grew during a migration, while the destination could not reach the controller. The guest wrote to the new space at its source, and got EIO there after its move. Another guest was paused during a growth and then migrated, and never saw the new size.

## Cause

An agent refused whatever lay past the size that a controller had last told it. And QEMU tells its guest of a size only while the rings run, and only if it differs from the last that this very QEMU has heard. A destination that starts after the growth never hears another.

## Fix

Past the size that it knows, an agent asks the target for the last block of a vhost-user guest's request, and cuts up no later request meanwhile (`core/src/agent/disk/size.rs`). That needs no new message.

A ring's stop notes the size that its guest knows, in spare bits of the used ring, which move with the guest's memory (`host/src/vhost_user/size_note.rs`). If a start finds a smaller size there, QEMU is told one sector less than the true size, and then the true size. The guest only ever sees its disk grow. Doing so at every arrival was not chosen: guests would see their disks shrink for a moment, and a destination that is behind would shrink them for good.

Left: a growth of under 16 KiB may not be noted, nor is any if the guest has made no request yet. The ring has no more spare bits, and one that is all zeros may be no ring any more. A growth within the disk's last block is refused until a controller tells of it: as in [W1526](W1526-a-write-past-the-end-succeeds.md), no answer to a host has the exact size.

## What it cost

A request past the end takes one round trip before its error. Any other has one more comparison.

## Tests

The cases [`grown_guest_gets_errors_after_its_move`](../../crates/baton/tests/cases/grown_guest_gets_errors_after_its_move.sh) and [`paused_guest_misses_a_growth`](../../crates/baton/tests/cases/paused_guest_misses_a_growth.sh). `a_vhost_user_guest_is_refused_only_what_lies_past_the_targets_size` and `a_guest_that_was_paused_through_a_growth_is_told_of_it_by_its_next_qemu`.
`a_guest_that_was_paused_through_a_growth_of_one_block_is_told_of_it_by_its_next_qemu` shows the rest, and is expected to fail.
