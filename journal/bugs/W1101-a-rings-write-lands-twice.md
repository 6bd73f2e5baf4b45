# W1101: a ring's write lands again, over another queue's later one

## Status

Fixed for a lack of room, which is how it showed. By reading, a ring's stop, an agent's restart and a migration can still cause it.

## Who found it

An independent tester.

## How it showed

One queue sent a write that lacked room, and then A to a block. Another queue read A, wrote B, read B, and a second later read A again.

## Cause

A was done, but could not be reported before the write ahead of it. The retry took it again, as in [T1100](T1100-a-full-volumes-ring-repeats-its-requests.md).

## Fix

That of T1100.

Whoever starts a ring still repeats all that is unreported, since the used index is all the state that it has. To hide that, a read would have to wait until each overlapping write of every other ring is reported.
Two rings could then wait for each other, so it was not tried. It takes a guest that reads and writes a block while its earlier write to that block is unanswered, which file systems don't do.

## What it cost

See T1100.

## Tests

`only_a_write_that_has_lacked_room_is_tried_again`, in `host/src/vhost_user/ring.rs`.
