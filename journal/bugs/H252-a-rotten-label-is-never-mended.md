# H252: a rotten copy of a drive's label was never mended

## How it showed

A tester of the store found it. A bit was flipped in one copy, and after a restart and a scrub in the other. The node then took its drive for someone else's. A malformed roster stopped every start too.

## Cause

A start read labels only up to the first sound copy, and nothing else read them. The roster's parser refused the whole file for one line.

## Fix

A thread reads both copies at the start and each minute. It rewrites a bad one and logs that, but only if the other is this drive's.
A malformed line of the roster is left out, and the shards' indexes make up for it, as they do for a lost roster.

## Tests

`a_rotten_copy_of_a_label_is_mended_before_the_other_rots` and `a_rotten_roster_is_made_up_as_a_lost_one_is`.

## Cost

Two reads of each drive a minute.

## What a tester of the fix found

Labels were mended across an upgrade and a rollback. Rot that leaves the roster well formed is H265.
