# T170: a move's rebooted destination waits for a dead voter

## Status

Open. Seen only in simulation, with no loss and no wrong answer.

## How it showed

A sweep of new seeds failed 9100450 with "a move has not ended". Power failed while a move's destination was getting its vote, and one voter then stayed away.
Three shards said that they waited. The simulated operator trusts only those that could have committed a write with the absent voter, which left out the destination. So the volume stayed down (B7).

Two faults are enough: a voter dies and the destination reboots, while the configuration is joint. That lasts for one commit.
It also happens the other way round, as in [seed 64022275](../seeds-of-0.4.0.md): voters that have rebooted wait for a dead destination, whose vote the target has only logged.

## Cause

A voter in doubt waits for every other voter (`Doubt::have_voters_answered`), and an incoming member counts as a voter.
But that one and the absent voter are no quorum until the joint configuration has ended, and the others' answers can show that it has not.
The wait ends when the voter returns, or at `baton node trust-disks`.

## What a fix needs

Another way out of a doubt, which must hold when those others have rebooted too. It was not tried, since a mistake there [loses writes](L1-old-disks.md).

## Tests

`a_destination_that_reboots_as_it_gets_its_vote_waits_for_no_dead_voter` is expected to fail.
`a_destination_that_reboots_as_it_gets_its_vote_goes_on_at_an_operators_word` shows the remedy.

## A redesign

One [was modelled, and not built](../two-models-of-old-hangs.md).
