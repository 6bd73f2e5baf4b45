# H57: blocks that have rotted in all three logs keep their slabs, and writes hang or are refused (open)

The nodes now say that they are full, and some runs end in ENOSPC. Others still hang.

## How it showed

Some 700 blocks of one volume rotted in the logs of all three nodes, which were 63% full. Writes of another volume then got no answer. A trim of the damaged volume cured it at once, and rot on one node alone did no harm.
A tester of [L50](bug-L50-wrong-reads-of-the-log.md)'s fix found it. That fix has caused it.

## Cause

A damaged block keeps its segment until it is repaired, overwritten or drained, in case the drive only read it wrong. If no replica can repair it, 4 KiB keep a slab for good.
The pool took such slabs for room that write-back would free. So the node neither took writes nor refused them.

## What was tried

Those slabs no longer count as room, in either log. A node that they leave too little is full: it refuses new writes, `baton status` says so, and trims go on.

At first it went straight from ample to exhausted. The tester's script still hung, presumably on writes that the target had logged and no follower would take. So it now refuses new writes up to 16 slabs earlier.

## What is left

**The hang.** The script passed in the author's two runs with rot on all nodes, and hung in three of a tester's. By reading, a restart forgets which slabs are kept until write-back has met them again, and the margin is small.
So a node can still go from ample to exhausted while writes are under way. To count those slabs at the start, and a wider margin, have not been tried. The store's test does not show this, since it takes three replicas.

**The room.** Sound volumes get ENOSPC on nodes that seem to have room. To give such blocks up would lose data that is stored right. To move the bytes as they were read would too, if the read was wrong.
To free the rest of the slab would not help, since a log needs whole slabs.

## Tests

`a_node_whose_room_is_kept_by_rotten_blocks_is_full_until_those_are_trimmed` fails without the fix. `rotten_blocks_all_over_the_log_hold_up_no_other_volume` is still expected to fail, now by a refusal.

## Cost

A node that is this short of room repairs nothing in the background. That now begins up to 16 slabs sooner, and never by more slabs than damage keeps.

## Review

Not yet reviewed.
