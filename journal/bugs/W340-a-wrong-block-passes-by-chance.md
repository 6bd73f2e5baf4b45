# W340: a wrong block passes its checksum one time in 2^31

## How it showed

**Open.** A reviewer of the admitted limits found it by reading. A block that a drive has got wrong, without saying so, is then served (C5).

## Cause

A stored sum has 32 bits. Nothing records which of two kinds it is, so a check tries both.

## Fix

Not tried. Sums of 128 bits would do, and change the format of every unit and frame. To record the kind would only halve the odds.

## Tests

`no_block_passes_for_another_by_chance`, which is expected to fail. It finds two short blocks with one sum.
