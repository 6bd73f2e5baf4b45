# W117: a block kept in memory outranked a later trim

## How it showed

In the simulator's seed 4018731, a read of a reverted volume returned the snapshot's block, though an acknowledged trim had zeroed it. By reading, d2047c4 has this bug too.

## Cause

A node with no room for a fill or a repair keeps the fetched blocks in memory, and a read takes whichever version is later.
A block without data is zeros, so it can be given even if its map page can't be read. But its version is in that page, and passed for 0. Any kept block then seemed later.

An ordinary read of an extent with a gap demands the page. The fallback that asks every member, the target included, does not.
A clone's fill reads a snapshot in the same way, so it could have stored the wrong block.

## Fix

A kept block outranks such zeros only if it is later than the whole page. Otherwise the block is unreadable while its extent has a gap, and another member is asked.

## Tests

`the_origins_block_does_not_stand_in_for_a_later_trim_whose_page_cannot_be_read`, which fails without the fix, and the seed.

## Cost

None, unless a page can't be read on a node that has no room.

## Siblings

By reading, no other code goes by a version that it lacks the page for. A merge withholds any block that the page may outrank, and a patch for repair takes only blocks with deltas.
