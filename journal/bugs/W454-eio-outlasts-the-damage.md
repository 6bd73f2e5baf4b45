# W454: reads get EIO for a minute after a copy reads right again

Fixed.

## How it showed

A block read wrong on all three nodes, and then right again on its target. Reads went on getting EIO until the followers' next pass of repair, a minute later.

## Cause

A block that is marked as damaged keeps its place and its sum, in case its drive was only wrong for a while. But only a repair for *another* replica, or a drain, tried it again.
A read went by the mark. So did the gather with which a read asks every member, the target included, and with which a clone asks its source.

## Options

| Option | Verdict |
| --- | --- |
| Repair sooner, or at each refused read | The target's copy would still reach it only by way of a follower. A remnant has none. |
| Try the marked block in every read and gather | Chosen. A refusal costs one more read of the drive. |

## Fix

The store tries a marked block again for whoever needs its data, unless a gap may hide a later version. The mark stays until repair replaces the copy.

## Tests

`a_block_that_was_taken_for_damaged_is_read_as_soon_as_it_reads_right`.

## What a tester found

With a block wrong on all three nodes, the first read after the target's copy read right again succeeded. Nothing further was tried.
