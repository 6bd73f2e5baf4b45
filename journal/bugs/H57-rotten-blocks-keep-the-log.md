# H57: blocks that had rotted in all three logs kept their slabs, until writes hung

## How it showed

Some 700 blocks of one volume rotted in the logs of all three nodes, which were 63% full. Writes of another volume then got no answer. A trim of the damaged volume cured it at once, and rot on one node alone did no harm.
A tester of [L50](L50-wrong-reads-of-the-log.md)'s fix found it. That fix had caused it.

## Cause

A damaged block keeps its place until it is repaired, overwritten or drained, in case the drive only read it wrong. If no replica could repair it, 4 KiB kept a slab for good.

## Fix

The log uses the rest of such a slab again, before it takes a free one, and writes around the damaged blocks ([`engine/pinned.rs`](../../crates/store/src/engine/pinned.rs)).
It skips each with a frame that has no records, whose payload is neither written nor checked. So replay needs no table of them. That frame is new in version 19.

| Not chosen | Why |
| --- | --- |
| Count the kept slabs as full | It was tried. The hang stayed in four runs of five, and rot on one node [stopped its own repair](H67-rot-makes-a-node-full.md) |
| Give the blocks up, or move the bytes as they were read | That loses data if the read was wrong |
| Keep the block's unit, and give the other units to homes | A log needs whole slabs, so it would run out of them just as soon |
| Remap the block's place, as a drive does | Replay would need the table before it had read the checkpoint |

## Tests

`rotten_blocks_all_over_the_log_hold_up_no_other_volume` rots 600 blocks on a drive of 248 slabs. It stuck in round 234.
`a_log_that_uses_their_slabs_again_leaves_damaged_blocks_as_they_are` lets 60 such blocks read right again after many laps and power cuts.

## Review

A reader found that a shared slab could be used again before the records that had emptied its latest segment were settled. A torn commit might then have damaged flushed blocks.
Its reuse now waits for those, as a free slab's does. 900 random power cuts had not shown that.
`a_shared_slab_is_not_overwritten_before_the_trim_that_emptied_it_is_durable` stages it, and loses a flushed block without the wait.
That fix was model-reviewed by reading, with restarts and leaps in mind. Nothing was found.

## Cost

Only that shard's log can use such a slab, and homes can't. A slab is not used again if its first block is damaged, or so many that half of it lies in runs of under 64 KiB.
