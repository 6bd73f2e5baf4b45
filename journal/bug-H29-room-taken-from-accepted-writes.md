# H29: a shard commits nothing while another program has the room of writes that it accepted

This bug is open.

## How it showed

A shard had 128 MiB of writes in memory when its file system was filled. It committed nothing, not even a volume's deletion, until there was room again. With 96 MiB it went on.

## Cause

A write is accepted against the file system's free room, and its slab is allocated later. No [leap](bug-H1-a-store-deadlocks-on-space.md) can skip a frame with data.

## Fix

None yet. Writes could be accepted only against slabs that have been allocated.

## Tests

`a_volume_can_be_deleted_though_another_program_fills_the_file_system_under_a_burst_of_writes`, which is expected to fail.

## Cost

None.

## Review

Found by the review of H1.
