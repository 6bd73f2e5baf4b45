# H1180: a paused guest whose relay has died can't be loaded

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

Under QEMU 10, a vhost-user-blk guest was paused with a request in flight, and its relay was killed. The next QEMU to load it exited with `last_avail_idx 0x11 - used_idx 0x12`. A migration failed. A save succeeded, and could not be restored, so the guest's memory was lost. Its disks were sound. 0.4.0 has it too.

## Cause

When QEMU dials again it starts the paused guest's rings, and the agent answers the request that the pause had handed back. QEMU never stops those rings, so it saves the index of the pause, which is now behind the used one.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Ask libvirt whether the guest runs before answering. A running guest with one request looks the same on the ring.

## Test

The case [`paused_guest_cannot_be_loaded`](../../crates/baton/tests/cases/paused_guest_cannot_be_loaded.sh) is expected to fail.
