# H130: one of only two voters was written off unasked

A tester of the core found it in 0.2.0.

## How it showed

A replica was being rebuilt. Another of the volume's nodes started with a drive that was 5 s late. A controller approved the drive's write-off at once, and the volume stopped for good (C21, C20).

## Cause

The rule for a write-off wanted members on two other nodes, so that the volume could go on. It counted a learner, which [could not inherit a vote](H131-a-learner-could-not-inherit.md).
Even beside a demoted member, the approval turned a wait that would have ended by itself into one for `node expel`.

## Fix

A node that has yet to start gets no approval unasked while it has one of a volume's only two voters. It goes on when the drive returns. Otherwise `node expel` writes the drive off, and passes the vote on.
This holds only if the write-off [would cost that vote](H195-a-write-off-waited-though-it-cost-no-vote.md).
A running node whose drive has failed is approved as before, and its volume then needs that command.

## Tests

`demotions::one_of_two_voters_is_not_written_off_unasked_and_a_learner_inherits_its_vote`, and `one_of_two_voters_speaks_for_the_other…` in `plan`.

## Cost

If the drive is really gone, the node's other replicas stay down until the command.

## What a tester of the fix found

A late drive heals by itself, but the rule was too wide (H195).
