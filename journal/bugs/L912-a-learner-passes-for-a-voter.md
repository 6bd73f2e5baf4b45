# L912: a learner passes for a voter

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

Two nodes were revoked one after the other, with no `--accept-data-loss`, while the first one's replica was being rebuilt. The volume stopped until it was salvaged.
So it did when a rebuild of the catalog expelled one of its last two voters.

## Cause

A revocation took any two running members for a quorum, though one was a learner. Its fallback asked whether the volume had surely ended, which counts a silent member as a voter. A rebuild did not ask about the quorum at all.

## Fix

[One judge](../one-judge.md) decides both. Unless a volume has three voters and the other two run, it fetches the latest member's log, and asks the protocol's own `may_regain_quorum`. It matches members by id, so a learner on a lost voter's shard is no voter either.

## What it cost

One more request for each of the node's volumes that lacks a voter.

## Tests

`a_learner_does_not_pass_for_the_voter_that_a_second_revocation_would_take`, `a_rebuild_does_not_expel_a_voter_unasked_that_serves_beside_only_one_other` and `a_learner_keeps_a_quorum_only_as_the_heir_of_one_of_two_voters`.
