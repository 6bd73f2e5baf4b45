# T20: a clone's target that was cut from its source waited for its followers' fill

## How it showed

A tester cut only the target from the source's nodes. A read near the end of the clone waited 33 s.

## Cause

The target asked its followers, which gave only what they had come to by themselves.

## Fix

A follower that is asked for a read's blocks fills that extent at once, within [T19's](T19-a-boot-storm-of-clones.md) bound. A repair's fetch does not have that effect, or members with no origin in reach would ask each other for ever.

## Tests

`a_target_that_cannot_reach_its_source_has_its_followers_fetch_what_is_read`.

## Cost

Such a read still takes over half a second.

## Review

A tester reran the first case: 0.1 s. With more reads in flight, each in another extent, it still stalls: 10 s for 32, and 26 s for 64 (T23).
