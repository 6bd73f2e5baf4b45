# H1563: a fenced vhost-user-blk guest's requests are never answered

## Status

Open. [A review](../attacks-on-limits.md#eighteen-more-arguments) has named a costly cure under libvirt, which has not been built.

## Who found it

An independent reader of the promises, among what the guides admitted.

## How it showed

By design, and against the promise that no request is silently dropped.

## Cause

QEMU has no part in these requests, so it can't pause the guest on an error, as it does with NBD.

## Fix

None was built. The only refusal that virtio has is an I/O error, which reaches the guest. A fenced guest that then runs on tells its own clients of failures, while its other copy succeeds. One that waits does no harm.

## Tests

`a_fenced_guests_write_is_answered` is expected to fail.
