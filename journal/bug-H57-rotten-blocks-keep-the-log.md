# H57: blocks that have rotted in all three logs keep their slabs, until writes hang (open)

## How it shows

Some 700 blocks of one volume rotted in the logs of all three nodes, which were 63% full. Writes of another volume then got no answer. A trim of the damaged volume cured it at once, and rot on one node alone did no harm.
A tester of [L50](bug-L50-wrong-reads-of-the-log.md)'s fix found it. That fix has caused it.

## Cause

A damaged block keeps its segment until it is repaired, overwritten or drained, in case the drive only read it wrong. If no replica can repair it, 4 KiB keep a slab for good.

## Why it is open

One fix was tried: the kept slabs did not count as room, so that the node refused writes first. The tester's script still hung in four runs of five, and rot on one node [stopped its own repair](bug-H67-rot-makes-a-node-full.md). So it was undone.

To give such blocks up when room is short, or to undo L50's fix, would lose data that is stored right, which is worse than a hang. To move the bytes as they were read would too, if the read was wrong.
A fix has to free the rest of the slab and keep the block where it is, or refuse writes while the log can still commit.

## Test

`rotten_blocks_all_over_the_log_hold_up_no_other_volume`, marked as expected to fail. Its twin without rot passes.

## Review

Not yet reviewed.
