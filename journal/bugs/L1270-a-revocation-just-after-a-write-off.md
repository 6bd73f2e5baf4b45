# L1270: a revocation just after a write-off's approval stopped a volume

## Status

Fixed.

## Who found it

An independent tester, trying to break the fix of L1190. Release 0.4.0 has it too.

## How it showed

A node started with a blank drive, and asked for its write-off. A script repeated the revocation of a second node of the volume. That was taken 0.4 s after the write-off's approval, and the volume stopped until it was salvaged.

## Cause

The judge counted the vote of a silent node, unless a write-off of that node was waiting. The approval ends the wait, and the node keeps its old disk on the roster until it has started.

## Fix

The judge counts only the members that answer. That replaces L1190's rule about waiting write-offs, and holds for every call that gives up a vote.
When a node is given up, no other voter may be in doubt after a reboot either, since that needs an answer from each voter.

The tester proposed a mark in the node's row. That would have missed a node that is down and has asked for nothing yet (H1191).

## What it cost

A node that runs can't be revoked without `--accept-data-loss` while another voter of one of its volumes is down, or has a failing drive. Such a revocation stopped that volume until the other was back.

## Tests

`a_revocation_does_not_count_on_the_vote_of_a_node_that_is_down`, and the case [`revocation_just_after_a_write_off`](../../crates/baton/tests/cases/revocation_just_after_a_write_off.sh).
