# L9: An unfilled copy of a clone counted as whole

## How it showed

A clone was salvaged from a copy with no data, which was listed as whole. The two full copies returned, and were erased within 3 s. Reads then hung.
With no salvage, a replaced disk was rebuilt empty from an unfilled target, beside a full replica.

The review that made the list found it.

## Cause

An unfilled extent was no flaw, since the origin keeps it safe. Nothing that judged a copy counted it, and a replica filled only from its origin.

## Fix

A copy reports its unfilled extents, and with any it is part-built and not whole. So it ranks below a whole one, needs `--accept-part-built`, meets no write-off's bar, and makes no other copy redundant or retired.
It needs the flag even while its pin stands: the shard can't know that the source will last.
A replica whose origin has lent nothing for 10 s fills from the other members. A shard that has a deleted source's tombstone answers that the blocks are lost.

## Tests

- `a_copy_that_lacks_its_origin_is_not_salvaged_as_whole_once_the_source_is_gone`
- `the_full_copies_of_a_clone_outlast_its_salvage_from_one_that_is_unfilled`
- `a_replaced_disk_is_filled_from_a_full_member_though_its_target_is_unfilled`
- `a_move_keeps_the_only_member_of_a_clone_that_is_filled`
- `a_copy_that_is_unfilled_or_ahead_of_its_log_ranks_below_a_whole_one_and_needs_the_flag`

## Cost

Moves and write-offs wait for a fill. The copies that such a salvage sets aside stay until they are discarded.

## Review

The tests of the replaced disk, of the salvage and of the move each fail with their part of the fix taken out. By reading, a move and a node's removal wait for an unfilled member.
The lender's final answer for a missing snapshot lost data: [L26](L26-clones-and-undone-salvages.md).
