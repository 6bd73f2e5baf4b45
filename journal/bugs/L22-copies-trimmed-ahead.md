# L22: A full follower's copy was salvaged as whole, though later trims had been made in it

## How it showed

A guest wrote data to a new place and trimmed the old. A full follower got the trim and not the write. A salvage from it needed no flag, and the data was in neither place.

The review that made the list found it.

## Cause

The copy's report noted versions beyond its log, but the salvage's choice and order never read that.

## Fix

A copy reports how many extents are ahead of its log. With any it is part-built and not whole. The plan says that it has some later trims or writes and lacks others, and in how many MiB.
A member that follows the log is not asked this when another is retired: all that it has ahead is committed, and the rest is on its way.

## Tests

- `a_full_followers_copy_that_has_later_trims_is_not_salvaged_as_whole`
- `a_copy_that_is_unfilled_or_ahead_of_its_log_ranks_below_a_whole_one_and_needs_the_flag`

## Cost

A salvage from such a copy needs `--accept-part-built`. If it is the only copy, what was trimmed is still gone from it.

## Review

By reading: the salvage's choice, its order and a write-off's bar all ask the one definition. Nothing was found.
