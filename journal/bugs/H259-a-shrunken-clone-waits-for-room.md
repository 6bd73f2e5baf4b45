# H259: a clone whose base has shrunk is not rebuilt where it would fit

Fixed in version 21.

## How it showed

A tester of the fixes found it, in that of [W250](W250-a-deleted-image-is-never-freed.md). A clone overwrote its deleted image of 150 MiB, beside another volume of 100 MiB, so each node used 250 of 400 MiB. One node died. Its removal was stuck for the 50 s tried, though an empty node was as large, and the clone stayed degraded (O2, C20). Nothing was lost.

A plain volume was rebuilt in 2 s. So was the clone, when the dead node returned empty.

## Cause

The planner sized a copy as its footprint and the whole stated size of its base (`Size` in `plan`), though the nodes have freed what the clone has replaced.

## Fix

A target says how much of its base the clone has replaced, and the planner and `status` leave that out. A base gives up only whole extents, so it counts a whole MiB for each that is still needed, up to the stated size.
The planner hears of it from version 21.

## Tests

`a_clone_that_has_replaced_its_image_is_rebuilt_where_it_fits`. It has a smaller spare node in place of the second volume, so that the order of the moves does not matter.
