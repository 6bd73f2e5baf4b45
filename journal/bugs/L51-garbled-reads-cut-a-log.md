# L51: garbled reads at a start cut a log, unasked

## How it showed

A tester of [L43](L43-garbled-reads.md) suspected it, and the author of this fix showed it with tests. A store opened without its last flushed writes, or empty, and asked for no write-off.

## Cause

Two reads that agreed were believed. A last frame that read as zeros passed for a torn write, an unapplied write for a damaged one, and roots that read as zeros for a shard that had never run.

## Fix

Whatever would end the log, and an unapplied write that fails its checksum, is read up to eight more times, with the drive's labels in between. If it is never right and the labels were wrong too, it counts as unreadable. The start then waits, and [looks again](H52-a-start-never-looked-again.md).

The roster says how many shards have run. One of those that finds no root needs a write-off.

## Tests

These fail without the fix:

- `a_start_gives_up_nothing_unasked_whenever_its_drive_begins_to_read_zeros`
- `a_start_gives_up_nothing_unasked_though_a_share_of_its_reads_are_zeros`
- `a_shard_whose_roots_read_as_zeros_does_not_pass_for_a_new_one`
- `a_start_that_found_no_root_but_zeros_waits_and_looks_again`

## Cost

32 more small reads for each shard at each start, and a line in the roster.

A drive that gives zeros for a log's last frames nine times running, and its label right in between, still cuts the log. Those are the very answers of a drive on which the log ends there, so a start that doubted them could never go on.
The node then has [an old disk](L1-old-disks.md).

## Review

A tester cut the power of all nodes 27 times under load, with writes torn, and no start took a torn end for a garbled one or asked for a write-off. Starts while 30% of the reads gave zeros or noise lost nothing. With half of them zeros, or a stuck bit in all, nodes exited, and started again with all their data once the drives were well.
The fix caused H56: the roster's new line must be written whenever the count of shards changes, so a node on a full file system did not start.
