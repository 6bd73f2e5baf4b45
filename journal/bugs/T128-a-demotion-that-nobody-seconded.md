# T128: a voter was demoted though one survivor heard it

## How it showed

[The stricter judge of failure domains](../strict-judges.md) failed seed 9000403, which demotes with no delay. No data was lost.
The target was cut off from both followers for 0.4 s, and just afterwards demoted one. The other had heard that one throughout. It had last agreed to such a demotion 3.5 s earlier, in another absence.

## Cause

Since [H87](H87-a-stale-agreement.md), an agreement counts only if the member has not returned since the question. That was told by comparing two times, and a tie counted as no return.
But all inputs of one turn share a time. Here the member's backlog arrived at once: the target asked while it read that, and a heartbeat further on ended the absence. The answer was kept for the next one.

An answer lapses after 10 s, so this can't happen with the default delay of 30 s.

## Fix

A tie counts as a return. At worst the target asks once more.

## Test

`an_agreement_that_was_asked_for_as_the_member_returned_does_not_count_in_its_next_absence`.
