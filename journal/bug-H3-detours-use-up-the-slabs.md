# H3: a log's detours use up every slab, or run out

## How it showed

A thin device took roots and no new blocks for half a minute. The log then held every slab, and never committed again. Beside a sound drive, a log with a long checkpoint stopped after twelve detours.

## Cause

Each detour took a slab, and the one that it left was kept until its whole segment went. Each root that succeeded cleared the failing drive of suspicion, so every new segment began there, and took one of the root's twelve detours.

## Fix

A slab that a detour leaves with nothing in it is freed once the root no longer names it. While the pool has slabs to spare, some are kept until the commit ends, so that it tries others.
With none to spare, a write is tried in place for a second first. A segment that detours have spread over several slabs is left early when slabs are short.

A log keeps off the drives that it has detoured from, until its next checkpoint has ended. A second detour from one address needs no more room in the root, and four places are kept for a drive that has left the pool.

A drive that takes roots and marks and nothing else still passes its probes, so its node asks for no write-off. Its errors show in `baton node drive list`, and it can be drained.

## Tests

`a_log_goes_on_once_its_drive_takes_writes_again_however_long_it_took_only_roots`, `a_log_with_a_long_checkpoint_gets_past_a_drive_that_takes_only_roots`,
and on real processes `writes_resume_once_a_thin_device_that_was_full_for_half_a_minute_has_room_again`.

## Cost

On a node with no slab to spare, a sector that takes no writes holds a commit up for a second, where it took 60 ms.

## Review

A reviewer checked by reading that no start can need a slab that a detour has freed, and ran the seeds of [H1](bug-H1-a-store-deadlocks-on-space.md#review), in which drives take only roots. Nothing was found.
