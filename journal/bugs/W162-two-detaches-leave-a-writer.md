# W162: two detaches at once left a volume writable

## How it showed

A tester of Cinder deleted two attachments of one server on one host at once. Cinder then had none, and the host could still write (D29, A4).

## Cause

They shared one connection, and each call left it to the other's record.

## Fix

That of [W161](W161-a-slow-detach-takes-the-next-attachment.md): each deletes its own. Two records from an earlier driver are [W164](W164-two-old-detaches-leave-a-writer.md).

## Tests

`test_two_detaches_at_once_leave_no_writer`, and `test_either_of_two_attachments_on_a_host_keeps_the_volume`.

## Cost

A volume can have at most eight connections, and so at most eight attachments in Cinder.

## What a tester of the fix found

98 random operations through Cinder left no wrong writer and no leftover.
