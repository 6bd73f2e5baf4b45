# H48: a folder that refuses room which it reports as free holds writes and trims for good

## How it showed

A tester gave each node's folder a quota, played by FUSE. At the quota, writes and trims got no answer, and deleting a volume did not help.
And where one of two drives failed only its allocations, with EIO, the node's writes hung beside a sound drive, and `baton status` named neither.
The simulator's seed 1400016867 met it too: a new drive died before it had any stock, and a shard's log waited for that for good.

## Cause

A failed allocation only paused its drive for 20 ms. The drive's room came from `statfs` alone, so the node was not full, and its logs waited for that drive's stock.

## Fix

A drive that answers ENOSPC or EDQUOT counts as having only what it has allocated, as if another program had filled it. One slab is tried every 20 ms while `statfs` shows room, and a success ends that.

After ten other errors in a row the drive is `failing`, so new data goes elsewhere. It is not written off for that alone, and its node does not turn full, since a drive that is away for a while must cause no ENOSPC.

## Tests

`a_node_is_full_once_its_file_system_refuses_room_that_it_reports_as_free` and `a_drive_that_fails_to_allocate_counts_as_failing_and_its_log_goes_to_another`, which each fail without the fix. No real quota was tried.

## Cost

A node under a quota learns of it only when it gets there, so it is not relieved beforehand.

## Review

A tester reran the quota script. With one drive, writes got ENOSPC, trims and a deletion went on, and writes resumed. With a second drive, no write was refused. The case of allocations that fail with EIO was only read.
