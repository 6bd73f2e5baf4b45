# H372: an exhausted store frees no trims that it has missed

Fixed. It was what [H371](H371-a-dropped-replica-never-votes.md)'s fix leaves, and the author of that found it.

## Cause

A store that has only its logs' reserve merged no patch, not even its trims. Guests alone stop at 94%, so it takes a lost drive, another program on the disk, or writes under way beside an absent node.

The replica stayed behind until the node got room. If a quarter of it was stale it was dropped and built anew, and had no vote until that had found room.

## Fix

An exhausted store takes those trims of a patch that hide a block which it holds in the same layer. Each frees a block, and adds at most one record of that block to the map. So they are bounded by its data, as [H28](H28-trims-outgrow-the-leap.md)'s are not.
No gap closes until the node has room. A voter is now dropped only if its shard commits nothing.

What was listed here of several clones is now [H620](H620-clones-that-free-a-base-only-together.md).

## Test

`an_exhausted_replica_keeps_its_vote_while_it_frees_what_was_trimmed_in_its_absence`.
