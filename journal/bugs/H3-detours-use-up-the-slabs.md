# H3: a log's detours use up every slab, or run out

## How it showed

A thin device took roots and no new blocks for half a minute. The log then held every slab, and never committed again. Beside a sound drive, a log with a long checkpoint stopped after twelve detours.

The review that made the list found it.

## Cause

Each detour took a slab, and the one that it left was kept until its whole segment went. Each root that succeeded cleared the failing drive of suspicion, so every new segment began there, and took one of the root's twelve detours.

## Fix

A slab that a detour leaves with nothing in it is freed once the root no longer names it. While the pool has slabs to spare, some are kept until the commit ends, so that it tries others.
With none to spare, a write is tried in place for a second first. A segment that detours have spread over several slabs is left early when slabs are short.

A log keeps off the drives that it has detoured from, until its next checkpoint has ended. A second detour from one address needs no more room in the root, and four places are kept for a drive that has left the pool.

## A drive that passes its probes

That first fix left a hang, which its author noted. A drive that took roots and marks and nothing else passed its probes. Its free slabs went on counting, so the logs filled the sound drive.
The shard then committed nothing, and asked for no write-off. After one it would have had no slab to leap with.

Now a drive is failing once six writes of data in a row have failed, not all near one sector. Its probes count as failed until one succeeds, or none has been tried for 2 s. So after 10 s of that its node asks for a write-off.
A failing drive's free slabs don't count towards new writes while another drive is sound. Each drive keeps the slabs of all the leaps, and six more, for as long as another has more.

`a_node_asks_to_write_off_a_drive_that_takes_only_roots_and_marks_if_it_cannot_commit` fails without that. The cost: writes wait while the only drives with room are failing.
A drive that dies when the others are down to their last few slabs can still leave too few, until a drive is added.

A tester made drives refuse all but their header, on one to three nodes at once, for 4 to 30 s, on real processes. With room to spare nothing waited, a drive that recovered was active again within 5 s, a lone one was written off, and all data was right. Two costs showed on nodes that were 78% full. With such a drive on all three, one node was written off although the others' drives were failing too, since a drive passes for sound 2 s after its last try. Nothing was lost, as those still read. But that node was then full, and an overwrite got ENOSPC, where the earlier code had stalled for 22 s until the fault ended. And where every node's drive failed all of its writes, I/O stalled for 21 s until the fault ended, against 5 s before. Each of those two is one run. They are [T15](T15-a-failing-drive-on-every-full-node.md).

## Tests

`a_log_goes_on_once_its_drive_takes_writes_again_however_long_it_took_only_roots`, `a_log_with_a_long_checkpoint_gets_past_a_drive_that_takes_only_roots`,
and on real processes `writes_resume_once_a_thin_device_that_was_full_for_half_a_minute_has_room_again`.

## Cost

On a node with no slab to spare, a sector that takes no writes holds a commit up for a second, where it took 60 ms.

## Review

A reviewer checked by reading that no start can need a slab that a detour has freed, and ran the seeds of [H1](H1-a-store-deadlocks-on-space.md#review), in which drives take only roots. Nothing was found.
