# L5: A clone lost for good what its source's drives had only failed to read

## How it showed

The source's three drives failed reads for a minute, and recovered. A clone that was filling then got EIO for ever.

The review that made the list found it.

## Cause

Repair had one verdict for a block that is lost and for one that can't be read just now. After 30 s the lenders gave such blocks as lost, the clone counted as filled, and its pin ended.

## Fix

A patch says whether its sender has only failed to read something, and repair has the verdicts `Unreadable` and `Lost`. A loan is final only on the second.
The background takes another only if it has some data, and otherwise the extent stays unfilled. A read takes it, so that the extent's good blocks are served and the rest get EIO. Repair then borrows those again.
A member reports that it is filled only when it is whole, but for what the origin has finally said that it lacks.

A fill that has got no further for 10 s is in `baton status` and in the volume's health, and goes on to its other extents. `baton volume write-off --fill` ends it.

## Tests

- `a_clone_loses_nothing_that_its_sources_drives_have_only_failed_to_read`
- `a_fill_that_has_stalled_is_reported_and_ends_on_an_operators_word`
- The random runs, as for [L4](L4-moves-erased-unreadable-copies.md).

## Cost

The source's snapshot is kept for as long as its drives fail, or until an operator's word. Patches and loans have one more field.

## Review

Two losses were found, and mended.

- A lender's answer was final after a salvage that could be undone: [L26](L26-clones-and-undone-salvages.md).
- One block that could not be had kept its whole extent unfilled, so a write-off lost 255 good blocks with it. The background now takes a loan that is not final if it has any data.
  `a_fill_that_is_written_off_for_one_block_has_all_the_others` fails without that. It has had no second reader.

By reading, a lender from before a salvage gives no final answer for a later snapshot, since the index leaps.
