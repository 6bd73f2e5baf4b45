# H92: a target's resignation missed a new voter

## How it showed

In the simulator's seed 4023170, a volume had no target for good, though two of its three voters were up.

## Cause

A target that had lost its vote promoted a learner. The others applied that, but its own flush was late, so it did not. It then [resigned](H16-a-demoted-target-blocked-elections.md), and told only those that it knew as voters.
The new voter went on following it, and ignored the other's pre-votes. The third had lost its disk.

## Fix

A resignation goes to every member. A target sends entries to nobody else, so that reaches all who can follow it.

## Tests

Only that seed, which a later change may re-roll.

## Cost

One more message for each learner, while a demoted member knows of no target.
