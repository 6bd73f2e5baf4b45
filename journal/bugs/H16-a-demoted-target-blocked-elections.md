# H16: a demoted target kept a majority of voters from electing

## How it showed

A target had been moved out and could not hand over. One link broke. It had no majority, and the two voters that reached each other elected nobody.

The review that made the list found it.

## Cause

The voter that it still reached went on following it, and so refused the other's pre-vote.

## Fix

A target with no vote steps down when it loses its majority. It then tells the voters that it has resigned, as any demoted member with no target does.

## Tests

`a_target_that_has_lost_its_vote_and_its_majority_gives_way_to_the_voters`.

## Cost

A glitch in that state now costs an election.

## Review

By reading: a target may always step down, and one with no vote cannot stand again, so this begins no loop. Nothing was found.
