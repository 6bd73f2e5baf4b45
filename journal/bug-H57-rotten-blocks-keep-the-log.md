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

A tester ran the marked test, which sticks in round 234 of 600. Its twin, which differs only by the rot, passes. It shows the bug in one store; that no other replica can repair the blocks is assumed.

A tester reran the case with the attempt, and **the hang was still there** in four runs of five, on nodes that were 63% to 73% full. In three, all nodes said that they were full, and a write of the sound volume got no answer in 15 s, until the damaged one was trimmed. In the fourth the script was still waiting for a write when its time ran out. With rot on one node alone that script passes.
The fix has also caused H67. Rot in the log of one node that is 85% full, found while its peers are away, makes it count as full, and a full node repairs nothing. The volume stayed degraded in four runs of four, and a restart of the nodes cured it. With other blocks rotten on a second node, writes got ENOSPC. The older build repairs both in 8 s.
