# T1100: a ring that lacks room repeats all of its requests each second

## Status

Fixed, for a lack of room. Each stop and start of a ring still adds one copy of a zeroing that is under way. There was no time to fix that: the new ring would have to adopt the old one's requests.

## Who found it

An independent tester.

## How it showed

A vhost-user-blk queue had a zeroing of 2.5 s, and a write that lacked room. After 20 s without room, the queue stood for 36 s more, and another queue's read for 31 s.

## Cause

A second after ENOSPC, the ring took every unreported request again, those still in flight too. The earlier copies ran on, one at a time, ahead of the copy that the guest awaited.

## Fix

A ring keeps each request until it is reported, and submits again only those that were refused. In the tester's case the queue now goes on as soon as there is room.

## What it cost

A refused write may now land after a later, overlapping one of its queue, as on a block device. The guest had both in flight, so either order is right.

## Tests

`only_a_write_that_has_lacked_room_is_tried_again`, in `host/src/vhost_user/ring.rs`.

`a_zeroing_is_carried_out_once_though_its_guest_is_paused_meanwhile` shows the rest, and is marked.
