# H1681: after a rollback, a memory hot-plug breaks a vhost-user-blk guest's connection

## Status

Open. It came with the fix of [H973](H973-a-vhost-user-blk-vm-has-few-memory-slots.md), and is in no release.

## Who found it

An independent tester, trying to break that fix.

## How it showed

A guest started under the new agent, which was then reloaded to 0.4.0. That closed the connection at the next memory module. QEMU 7.2 dialled again, and the guest went on. A guest with over eight regions, which 0.4.0 should be unable to take back, was not tried.

## Cause

The agent offers `CONFIGURE_MEM_SLOTS` at any cluster version, and 0.4.0 does not know its messages.

## Fix

None was built. It could be offered only from version 22.

## Tests

The case [`rollback_breaks_a_memory_hot_plug`](../../crates/baton/tests/cases/rollback_breaks_a_memory_hot_plug.sh) is expected to fail.
