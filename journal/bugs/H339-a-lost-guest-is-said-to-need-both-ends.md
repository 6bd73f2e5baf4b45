# H339: a guest that was lost in post-copy was said to need both ends

It was a lead from a tester of libvirt.

## How it showed

The destination's guest ended in post-copy. After 30 s the script said "destroy neither", so an operator would wait for a guest that could never run (O11).

## Cause

Either end's `post-copy` was enough for that message.

## Fix

If the destination answers, and does not list the guest, the script says at once that it has ended, and how to boot it again.

## Tests

`a_guest_whose_destination_ends_in_post_copy_is_called_lost`.

## Cost

None.

## What a tester of the fix found

When the destination's guest was destroyed in post-copy, the script said so at once, and exited with 3.
