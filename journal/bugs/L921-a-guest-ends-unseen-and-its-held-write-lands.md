# L921: a guest ends unseen, and its held write lands

## Status

Fixed where libvirt has Baton's hook, which the package installs.

## Who found it

A reviewer, by reading.

## How it showed

It is what remains of [L235](L235-a-dead-guests-write-that-looks-new.md). A destination's guest leaves a held write on a block device, and ends while its agent is not watching. A later switch lets that write overwrite newer data.

## Cause

The agent renews a device only if it hears of its guest's end. The libvirt hook notes only guests that have migrated away (`host/src/libvirt/departures.rs`).

## Fix

The hook notes each guest that ends on a device (`host/src/devices/guests.rs`). The agent reads those notes as it starts, every 2 s, and before any hold is lifted. It renews a held generation's devices, as it does at libvirt's event.

A note is a hard link to the device's link. So it needs no clock, and a renewal voids it in the same step that retires the device. A crash in between only repeats the renewal.

## What it cost

libvirt runs `baton` once more for each guest that it starts. If a second guest starts on those devices before the agent is back, it gets EIO, and must be started again.

## What is left

With no hook, `switch` and `finish` remain the caller's word, as in L235. So they do if the agent also loses its data folder, and the switch comes while it is down.

## Tests

`an_agent_learns_from_libvirts_hook_what_its_guests_did_while_it_was_down`, on a real device, and `a_note_speaks_only_of_the_device_that_its_guest_had`.

`a_devices_held_write_is_not_let_go_for_a_guest_that_has_ended_unseen` shows the rest, and is expected to fail. The kernel does not say whose write it sends, so with no word from libvirt a dead guest's looks like a live one's. To drop all such writes would fail the guest that has just arrived.
