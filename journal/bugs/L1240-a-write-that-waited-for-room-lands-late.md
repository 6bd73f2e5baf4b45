# L1240: a write that has waited for room lands on a later one

## Status

Fixed. It was never shown on a real device.

## Who found it

A developer, by reading, while looking for more of [L918](L918-a-dead-writers-write-is-sent-again-late.md)'s kind.

## How it showed

A block device's write lacks room, and is tried again each second. Room comes, and a later write of the same bytes is acknowledged. The next try then overwrites that. The first writer may be dead by then, if it used io_uring.

## Cause

The tries took no notice of later requests (`host/src/frontend`).

## Fix

A device's write that succeeds while an earlier one of the same bytes is unanswered is not acknowledged. It is done again once that one has ended (`host/src/frontend/room.rs`). It still runs the first time, since it may be the trim that makes the room.

## What it cost

Such a write is done twice, whether or not room was lacking. File systems send none.

## Tests

`a_devices_write_that_has_passed_one_that_lacked_room_is_done_again_behind_that`
