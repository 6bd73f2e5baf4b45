# L285: a full replica gave up a whole copy for nothing

## How it showed

A tester of room filled one node, and had a clone write 4 KiB in each of 60 MiB. The other two nodes were then lost. After a salvage, all 60 sampled blocks gave EIO, though the full node had held them and nobody had written them again. 0.2.0 reads them.

## Cause

[H371](H371-a-dropped-replica-never-votes.md)'s fix had a full replica ask which extents had changed if it was a clone, or was at all larger than the target's copy. The answer makes each of those a gap. Nothing checked that there would be room to fill them.

## Fix

It asks only on the terms on which it used to be dropped: over a quarter of it is stale, and its shard could then hold all that it should.

## Tests

`a_full_replica_of_a_clone_keeps_its_whole_copy` failed without the fix. The tester's case passes in all its forms, and so does H371's.

## Cost

A copy that is less stale stays behind until its node gets room, as it did before H371's fix. That is [H402](H402-a-full-replica-never-hears-of-trims.md). No format or message has changed.
