# H11: Reads of a filling clone looped or hung, and some fills never ended

## How it showed

A read of a lost or rotten block of a filling clone fetched it 3,000 times a second, for ever. A target that could not reach the source held its reads, though both followers were full. A revert never ended after a part-built salvage.

The review that made the list found it.

## Cause

To avoid a false EIO, f5624b6 retried every such read for as long as the volume had an origin, but the origin was never asked again. An unfilled extent came only from the origin. And any gap held up the end of a fill.

## Fix

f5624b6 is undone: repair asks the origin ([L6](L6-rot-in-a-filling-clone.md)), so its verdict can be trusted. When no lender gives an extent, a read fetches it from the other members at once, and the background after 10 s.
Only what the origin may still give holds up the end of a fill.

## Tests

- `a_block_that_is_lost_everywhere_is_refused_while_its_clone_is_still_filling`
- `a_read_of_a_block_that_has_rotted_on_a_filling_clones_target_is_answered_from_the_source`
- `a_revert_ends_though_a_salvage_has_left_a_gap_in_a_later_snapshot`
- `a_target_that_cannot_reach_its_source_reads_from_the_other_members`
- Seed 23007346, for which f5624b6 was made.

## Cost

None beyond that of L6.

## Review

`a_target_that_cannot_reach_its_source…` fails without the fill from other members. By reading, each way in which a loan ends wakes the job or the read that waits for it. Nothing was found.
