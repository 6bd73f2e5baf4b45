# W1170: a full target took no write beside a follower whose room came and went

## Status

Fixed before it was released.

## Who found it

An independent tester, trying to break [T981](T981-targets-flap-on-full-nodes.md)'s fix.

## How it showed

The target's node was full for good. One follower had ample room, and the other lacked it for 0.3 s in every 3.3. No write was taken in 40 s, where 0.4.0 took 137 of 159.

## Cause

The first hold-down asked lasting room of both followers, and had no end.

## Fix

Only the successor's room must have lasted. Once writes have lacked room for 5 s, any follower that has some will do. That also bounds how long a write waits for the hold-down.

## What it cost

A volume that takes no write at all may change its target every 5 s.

## Tests

`a_target_that_stays_full_hands_over_though_its_followers_room_never_lasts`.
