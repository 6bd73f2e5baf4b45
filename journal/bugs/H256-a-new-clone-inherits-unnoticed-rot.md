# H256: a new clone gets EIO for a block that has rotted unnoticed in all three shared copies

Fixed.

## How it showed

A tester of the store found it. The same block of a base was spoiled on all three nodes. A clone that was made afterwards got EIO there, though its snapshot was intact.

## Cause

A clone beside a whole base was filled at once, and let go of its snapshot without reading anything. Once the rot was known, the next clone there mended it for all.

## Options

| Option | Verdict |
| --- | --- |
| Let repair pin the snapshot again | It helps only while that exists, and the operator may delete it as soon as the clone is full. |
| Mark the base as unverified | Every other clone of it would stop counting as whole. |
| Reread the base before a new clone lets go | Chosen. |

## Fix

A replica reports that it is filled only once its store has read all that the base had when the clone came, in a pass that began after that. Rot shows as damage, which the pinned snapshot mends for every clone.
Clones that come during a pass share the next one. So a burst of any size costs two passes on each shard. After a restart a clone that still has its origin reads again.

## Cost

A clone can be used at once, as before, but it counts as `filling` for as long as its nodes take to read the image, two extents at a time. The first clone on a shard reads nothing.

## Tests

`a_new_clone_reads_a_block_that_has_rotted_in_every_shared_copy_but_not_in_its_snapshot`, which had been marked as failing;
`a_new_clone_finds_the_rot_in_its_base_while_its_snapshot_can_still_mend_that`; and `a_clone_that_joins_during_a_reread_of_its_base_waits_for_another`.

## What a tester found

The case itself was not run again. Beside it, a block that had rotted in two of a base's three copies was found and mended before the third node was revoked, with the snapshot deleted.
