# H331: a paused guest was killed by its second move

A tester of libvirt found it. 0.2.0 has it.

## How it showed

A guest stayed paused through two evacuations. The second source's QEMU failed an assertion, and the guest was on neither host (D19, O11).

## Cause

QEMU 7.2 makes its nodes inactive at the end of a migration, and asserts that they were active. Those of a guest that has not run since it arrived are not.

## Fix

The script asks the QEMU of any guest that is not running, as [H330](H330-a-growth-kills-a-guest-that-arrived-paused.md) does. It exits with 1, and says to resume the guest first. QEMU 7.2 has no call that is meant to activate a node, and the script may not run a guest that somebody has paused.

## Tests

`a_paused_guest_moves_once_and_is_then_neither_grown_nor_moved_until_it_has_run`.

## Cost

Such a guest must run for a moment before it can move again.

## What a tester of the fix found

Moves and growths of running and paused guests worked with virtio, SCSI, IDE, SATA, USB, I/O threads, CD-ROMs, throttling and LUKS. Only the guest that had not run since it arrived was refused, and it survived.
