# W1101: a ring's write lands again, over another queue's later one

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

One queue sent a write that lacked room, and then A to a block. Another queue read A, wrote B, read B, and a second later read A again.

## Cause

A was done, but could not be reported before the write ahead of it. The retry took it again, as in [T1100](T1100-a-full-volumes-ring-repeats-its-requests.md).

Whoever starts a ring also repeats all that is unreported. So a pause, an agent's restart or a migration did the same.

## Fix

A lack of room no longer repeats what is done, as T1100 says. For the other repeats:

- No write is taken while it overlaps an unreported one of any ring (`host/src/vhost_user/claims.rs`). It waits *in* its ring, so all that is taken can end by itself, and no two rings wait for each other.
- Each write that is taken leaves a note in the entry of the used ring that its report will overwrite. After a start, the writes with such a note go first.
- QEMU starts and stops rings one by one, so no write is taken while fewer run than the guest uses (`ring_count.rs`).

A read waits only for its own ring's writes that it overlaps.

At first reads waited too, and there were no notes. But reads must go on beside a write that is held, or lacks room. A note that a write is *done* would spare its repeat, but one that a reset had left behind would lose a write.

## What it cost

A write that overlaps an unreported one holds up its queue until that is reported. Each write is compared with the disk's unreported ones, and makes one more store to the guest's memory. That was not timed.

## Tests

`a_write_that_is_repeated_does_not_land_on_another_queues_later_one`, and `only_a_write_that_has_lacked_room_is_tried_again`.
