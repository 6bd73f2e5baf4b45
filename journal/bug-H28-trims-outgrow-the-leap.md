# H28: a full node's shard commits nothing once trims have outgrown its leap

This bug is open.

## How it showed

A full node of 256 MiB had yet to copy a volume of 256 GiB. After trims of 140 GiB of it, that shard committed nothing more. The other shard went on, and deleting the volume cured it.

## Cause

A trim is never held back, and makes a row for each extent that has a gap. The index so grows past the slabs that were kept for [a leap](bug-H1-a-store-deadlocks-on-space.md), and the pool refuses that.

## Fix

None yet. Room could be kept for a row of each extent with a gap, or one record could stand for a run of trimmed extents.

## Tests

`a_full_node_commits_the_trim_of_a_large_volume_that_it_has_yet_to_copy`, which is expected to fail.

## Cost

None.

## Review

Found by the review of H1.
