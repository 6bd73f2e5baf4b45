# H29: a shard commits nothing while another program has the room of writes that it accepted

## How it showed

A shard had 128 MiB of writes in memory when its file system was filled. It committed nothing, not even a volume's deletion, until there was room again. With 96 MiB it went on.

Found by the review of H1.

## Cause

A write is accepted against the file system's free room, and its slab is allocated later. No [leap](H1-a-store-deadlocks-on-space.md) can skip a frame with data.

## Fix

On a file system, a log takes data only against slabs that have been allocated already, beyond those of two leaps for each shard. Records without data leave those of one.
The pool keeps two more for each shard, and allocates on another drive if one can't.

## Tests

`a_volume_can_be_deleted_though_another_program_fills_the_file_system_under_a_burst_of_writes`, which fails without the fix.
`all_that_was_accepted_is_committed_whenever_another_program_fills_the_file_systems` guards three shards on two drives.

## Cost

A busy shard keeps two more slabs allocated, which is 16 MiB. A node that is bound by its file system, and not by `capacity`, is low on space that much sooner. A burst that outruns the allocation waits for it, and a follower then has its writes sent again. That has not been timed.

## Review

A tester gave each drive a small file system, and had another program fill them ten times under heavy writes, with one shard and drive and with two, and once each restarted the full nodes. Of 62,000 writes 238 got ENOSPC, none waited more than 1.2 s, and each deletion and trim worked. The exact burst that showed the bug was not staged, nor a file system that refuses room which it reports as free. No break.
