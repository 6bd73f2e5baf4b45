# T40: the only replica that could win waited for one that could not

## How it showed

In seed 3026449 one node could not flush, and the target's link lost 7% of its packets. A volume had no target for over 10 s.

## Cause

A pre-vote needs no flush, so the stuck replica backed the other follower, whose log was shorter than the target's. That began a real election, which deposed the target and could never end.
The target gave it the seconds that a slow election is allowed, and again for each new one.

## Fix

A replica that refuses a candidate for its shorter log does not wait for it, if every other voter is stuck.

## Test

`a_deposed_target_does_not_wait_for_an_election_that_needs_a_stuck_voter`. After delays that end at 4.5 s, its write takes 4.9 s, and took up to 6.1.
