# L70: a page was dropped that had the sums of blocks which had only read wrong

**Status:** fixed.

## Problem

Two drives read wrong for 15 s while the third replica was rebuilt. One extent was then damaged on all three for good, though both drives stored it right.
A change of timing elsewhere showed it, in `a_clone_loses_nothing_that_one_lender_never_had_and_the_others_have_only_read_wrong`.

1. Both replicas marked the extent's blocks as damaged. Such a block keeps its sum, and repair reads it again each time. A fold left those sums in the map page alone.
2. The page then seemed rotten too, so each replica asked for all that it speaks for.
3. The new replica answered in full, with every block damaged. That passed for no worse than the page, which was dropped with the sums.

## Decision

A patch's damaged block counts as no worse only if the replica's own has a slot outside the page. Otherwise the page stays, as [L52](L52-a-page-that-seems-rotten.md) has it.
`a_page_outlasts_a_repair_that_has_only_damage_where_its_own_blocks_have_read_wrong` fails without that.

A page that has truly rotted now also stays if one of its blocks is lost on every replica, until that block is overwritten or trimmed.

## What went wrong

The rule took a damaged block for one that has nothing more to lose.
