# L59: a salvage got the number of one that a rebuild had missed

## How it showed

A tester of [L55's fix](L55-a-complete-rebuild-forgets-a-salvage.md) salvaged a volume again after a rebuild had forgotten its first salvage. The first one's node returned while the second's was down. Its history was served, and writes to that were later set aside.

## Cause

Both histories had the number 1. A rebuild moves the count on only for a volume that has no target.

## Fix

While a node that the last rebuild went without is still away, a salvage moves the count on by as much.

## Tests

`a_salvage_after_a_rebuild_outranks_one_that_the_rebuild_has_missed` failed without the fix.

## Cost

Histories' numbers have gaps.

## Review

A tester reran the case: the second salvage got the number 9, the attachment waited for its node, and its write was kept.
