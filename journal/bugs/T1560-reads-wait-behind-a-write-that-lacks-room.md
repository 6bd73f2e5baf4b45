# T1560: reads and trims wait behind a vhost-user-blk write that lacks room

## Status

Open. [A review](../attacks-on-limits.md#eighteen-more-arguments) has named a costly cure, which has not been built.

## Who found it

An independent reader of the promises, among what the guides admitted.

## How it showed

The independent check excused such waits with no bound. It now reports them under this id.

## Cause

A ring's requests are [reported in order](../vhost-user-blk.md), so that its used index is all the state that a migration must carry. A write that lacks room is held, since an error would abort the guest's file system.

## Fix

None was built. Reports in any order need a record of what is in flight, which QEMU 7.2 does not migrate, so a guest with a held write could then not move. Held writes would still use up the ring, as in [H347](H347-held-writes-use-up-a-devices-tags.md).

## Tests

`a_read_goes_on_behind_a_write_that_lacks_room` is expected to fail.
