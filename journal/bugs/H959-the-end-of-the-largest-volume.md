# H959: an overwrite at the end of a 16 TiB volume panicked its target

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

Beside one full node and one that was down, an overwrite of the last 20 KiB got no answer. Its target's replica panicked at each resend.

## Cause

The target asks a full follower which blocks it has, by a range of 32-bit numbers. The end of the last block is no such number, and rounding it up overflowed.

## Fix

Those ranges include their last block. We searched the core, the store and the agent for other sums of a first block and a count: they are in 64 bits, or already name the last block.

## What it cost

Nothing.

## Tests

`the_last_blocks_of_the_largest_volume_are_asked_about_like_any_others`, of the arithmetic, and the case `last_block_of_16t`, which `make test-cases` runs.
The simulator's `the_end_is_overwritten_beside_a_full_node_and_one_that_is_down` met the same panic when the overflow was put back by hand.
