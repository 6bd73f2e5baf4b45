# H1600: a base keeps its clones' last, partial MiB

## Status

Open. It loses no data, and costs under 1 MiB for each base on each shard.

## Who found it

The store's model of clones, once it had odd sizes.

## How it showed

A clone of 2.5 MiB was trimmed from end to end. Its base gave up two extents, and kept the third until the clone was deleted.

## Cause

A base gives up an extent once its clones have replaced all 256 blocks. No clone can write those beyond its end.

## Fix

None was built. To leave those blocks out is not enough: a clone that then grew would need them from an extent that is gone, and get EIO. A growth would have to hide them first.

## What it cost

Nothing yet.

## Tests

`a_base_gives_up_a_last_extent_of_which_its_clone_has_replaced_all_that_it_has` is expected to fail.
