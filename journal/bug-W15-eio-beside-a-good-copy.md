# W15: EIO for blocks of which a replica had a good copy (partly fixed)

## How it showed

A target could not read an extent's map, and one block was bad on both other replicas. All of that MiB got EIO. By reading, so did a block that only a learner had.

## Cause

A patch with one bad block could not replace the page, and was dropped whole. Learners were not among repair's sources.

## Fix

Such a patch gives its good blocks as deltas, which need no page, and the page stays for the rest. A read of blocks that were never written needs no page that is unreadable.
Repair asks learners, last. A read waits for one that is away, but no rebuild does.

## Tests

- `one_block_that_is_bad_on_the_other_replicas_does_not_cost_all_of_an_unreadable_page`
- `a_page_that_is_kept_for_one_block_refuses_only_that_one_and_gives_it_once_it_can_be_read`
- `a_read_is_answered_from_a_learner_that_has_the_only_good_copy`

## Cost

A read of a block that all voters have lost waits for a learner that is away. An extent is still refused whole in the cases below.

## Review

The learner's test passed without the fix, since the learner was promoted at once. It now stays a learner, and the test fails without the fix.

Any gap in the extent still cost all of it. Such a patch now closes the gaps, and marks a bad block that is later than the page: `a_page_that_is_kept_for_one_block_keeps_no_gap_open`, and the two tests after it. That has had no second reader.

Still open, if the bad block is from the gap and the page is later: `a_bad_block_from_a_gap_costs_no_other_though_the_unreadable_page_is_later`. The page may then hold an older version, which only the gap hides,
or the last copy, which a mark of damage would hide. By reading, a lender with such a page also gives a clone's read none of the extent, and the next lender is not asked.
