# H5: a follower that stalls once a second never notices that its target is dead

## How it showed

One follower was held up for over 250 ms about once a second. When the target then fell silent, no other was elected until the stalls ended.

The review that made the list found it.

## Cause

After each stall of its own, a shard began every peer's silence afresh. The same stalls made it wait up to 2 s for a peer, so it never lost one, and refused every pre-vote.

## Fix

Only the first stall in a peer's silence begins it afresh (`Peers::discount_stall`). Later ones are credited with their length, up to 1.6 s in all.
That cap matters to a shard that runs for a tenth of the time, which would otherwise need 20 s to gather 2 s of silence.

A follower that is away for over a second each time is also lost and found again by the candidate, which then disregarded its pre-vote. With 1.2 s in each 1.5, one wait was 10.2 s.
A voter's time in touch now counts from when it was first found after the target's loss, and that wait is 4.2 s.

## Tests

`a_silent_target_is_replaced_in_time_though_a_follower_stalls_once_a_second`, in the simulator and on real processes, and `…however_a_followers_stalls_are_spaced`.

## Cost

If a whole machine is paused again and again, with no round trip between the pauses, its shards may now lose peers that are well. That alone replaces no target.

## Review

By reading: the excuse is bounded, only an echo renews it, and losing a peer too soon costs no safety. The test on real processes was rerun. Nothing was found beyond the wait of 10.2 s above, which breaks P4.
