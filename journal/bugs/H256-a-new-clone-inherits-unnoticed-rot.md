# H256: a new clone gets EIO for a block that has rotted unnoticed in all three shared copies

This bug is open.

## How it showed

A tester of the store found it. The same block of a base was spoiled on all three nodes. A clone that was made afterwards got EIO there, though its snapshot was intact.

## Cause

A clone beside a whole base is filled at once, and lets go of its snapshot without reading anything. Once the rot is known, the next clone there mends it for all.

## Options

- Verify the base before a new clone lets go. Clones would then wait for a read of the whole image.
- Let repair pin the snapshot again while that exists.

Neither was tried.

## Tests

`a_new_clone_reads_a_block_that_has_rotted_in_every_shared_copy_but_not_in_its_snapshot`.
