# T176: a volume waits though two replicas with every write are in reach

## Status

Narrowed. It loses no data.

## How it showed

A reviewer of the admitted limits found it. It is a regression from 0.1.0.

A follower was down for 40 s, and nothing was written. The other follower was killed, and the first was started. A write was still unanswered after 25 s (B7, C10). After an absence of 5 s, or on 0.1.0, it took under 0.1 s.

## Cause

A replica that is away for 30 s loses its vote, so that a reboot beside it needs no operator (D12). To give the vote back takes both remaining voters. So the volume waits until the other follower returns or is expelled.

## Fix

A replica that returns now gets its vote back as soon as it follows the log, and no longer once it has repaired all that it missed. Where all three nodes trust flushes it never loses it. [Demotion](../demotion.md) has both.
What is left is a second failure before the first node is back, or in the moment after.

## Tests

`a_follower_that_was_long_away_and_missed_nothing_stands_in_for_the_other` is expected to fail. It passes with an absence of 5 s.
