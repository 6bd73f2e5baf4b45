# W15: EIO for blocks of which a replica had a good copy

## How it showed

A target could not read an extent's map, and one block was bad on both other replicas. All of that MiB got EIO. By reading, so did a block that only a learner had.

The review that made the list found it.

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

A read of a block that all voters have lost waits for a learner that is away.

## Review

The learner's test passed without the fix, since the learner was promoted at once. It now stays a learner, and the test fails without the fix.

Any gap in the extent still cost all of it. Such a patch now closes the gaps, and marks a bad block that is later than the page: `a_page_that_is_kept_for_one_block_keeps_no_gap_open`, and the two tests after it. That has had no second reader.

## The rest

Three cases still cost all of an extent. The review found the first two, and the author the third.

- **The bad block is from the gap, and the page is later.** The page may then hold an older version, or the last copy. The gap now closes, and the block is marked as damaged.
  If the page can be read again and has that very version, the mark is taken off.
- **A lender with such a page** gave a clone none of the extent. It now lends every block that needs no page, which after its repair is all that any of its members can give.
- **The source has a gap of its own,** so that its patch does not cover the page. The blocks that are later than that gap are now taken.

The tests are `a_bad_block_from_a_gap_costs_no_other_though_the_unreadable_page_is_later` and those after it, in `unreadable_maps.rs`. They fail without the fix. The lender's is of the store alone.
This work found [W29](W29-an-earlier-version-beside-a-kept-page.md).

A tester read the merge and the lender. On real nodes, one or two could not read their pages while the others had bad blocks of their own and were cut off by turns, under snapshots, clones, reverts and trims: 16,000 steps had no wrong byte and no EIO. Each fault lasted under 10 s, so blocks that are bad on every replica, and the taking off of a mark, were checked only by reading. No break.
