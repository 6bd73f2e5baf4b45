# H772: a revert's end waits for a node that is only just full

## Status

Fixed. It is what [H445](H445-a-sick-node-bars-a-second-revert.md)'s fix left, and was seen only in simulation.

## How it showed

H445's test failed after a change of timing alone. It then failed for 3 of its first 60 seeds with no such change: the revert did not end within 10 s.
No request waited, and no answer was wrong.

## Cause

A revert went on without a member whose space was `Scarce` or worse. But a fill stops sooner, so a member at `Low` could neither fill nor be left behind.

## Fix

`Low` is enough. A node between 88% and 92% also stops its fills, and is still waited for until it has room, or until the next revert.
We left that so. Neither I/O nor the next revert waits for that end.

## Tests

`one_full_node_does_not_bar_a_second_revert`, which reaches `Low` in about one seed of twenty.
