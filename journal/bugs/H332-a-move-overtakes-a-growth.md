# H332: a move that began in a growth's first second paused the guest for the whole copy

A tester of libvirt found it. 0.2.0 has it.

## How it showed

The guest was paused for all of a 15 s copy (D21). The growth failed and left its note, for which the script later refused the guest.

## Cause

The growth looked for a migration a second before it paused the guest, and left no sign until then. libvirt allows `suspend` during a migration, but not `resume`.

## Fix

The growth leaves the note `baton-growth` in QEMU, and then looks for a migration. The script begins its migration, and then waits while that note is there. So one of the two sees the other.

A killed growth leaves its note, so the script waits only for 30 s. In case the growth was merely held up, it asks QEMU whether it is migrating just before the pause. A growth that is held up for 30 s, and goes on between the start of libvirt's job and that of the copy, can still pause the guest for the copy.

A note counts against a paused guest only if libvirt's reason is `user`.

## Tests

`a_growth_and_a_move_that_start_together_take_turns`.

## Cost

A move waits for a growth, and for 30 s after one that was killed. libvirt marks the source's domain as tainted.

## What a tester of the fix found

Six races of a growth against a move all succeeded.
