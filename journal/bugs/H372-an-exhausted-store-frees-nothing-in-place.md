# H372: an exhausted store frees no trims that it has missed

This bug is open. It is what [H371](H371-a-dropped-replica-never-votes.md)'s fix leaves, and the author of that found it.

## Cause

A store that has only its logs' reserve merges no patch, not even its trims. Guests alone stop at 94%, so it takes a lost drive, another program on the disk, or writes under way beside an absent node.

The replica stays behind until the node gets room. If a quarter of it is stale it is dropped and built anew, as before, and has no vote until that has found room.

## Options

None was built. The store could take just those trims that free a whole unit. But each takes room in the map, and to misjudge that stops the whole shard ([H28](H28-trims-outgrow-the-leap.md)).

## Test

`an_exhausted_replica_keeps_its_vote_while_it_frees_what_was_trimmed_in_its_absence` is expected to fail.
