# T1642: a drained node tied with a restarted target

## Status

Fixed before it was released.

## Who found it

An independent tester, trying to break [the chooser](../chooser.md).

## How it showed

One node was drained and another stopped. The third had all 24 targets, and was restarted. Between 9 and 14 of them went to the drained node.

## Cause

A survivor left the last target out when it asked whether it was the favourite. So both claimed that, and the lot decided.

## Fix

The last target counts if it is in touch and has fewer flaws.

## What it cost

If it is then unable to stand, two flawed survivors tie.

## Tests

`a_restarted_target_wins_against_a_drained_node` and `no_flawed_replica_ties_with_a_sound_last_target`.
