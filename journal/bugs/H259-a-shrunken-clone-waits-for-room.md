# H259: a clone whose base has shrunk is not rebuilt where it would fit

This bug is open.

## How it showed

A tester of the fixes found it, in that of [W250](W250-a-deleted-image-is-never-freed.md). A clone overwrote its deleted image of 150 MiB, beside another volume of 100 MiB, so each node used 250 of 400 MiB. One node died. Its removal was stuck for the 50 s tried, though an empty node was as large, and the clone stayed degraded (O2, C20). Nothing was lost.

A plain volume was rebuilt in 2 s. So was the clone, when the dead node returned empty.

## Cause

The planner sizes a copy as its footprint and the whole stated size of its base (`Size` in `plan`), though the nodes have freed what the clone has replaced.

## Options

Report the bytes of the base that the clone still needs, and plan and reserve moves by those. It was not tried.

## Tests

`a_clone_that_has_replaced_its_image_is_rebuilt_where_it_fits`. It has a smaller spare node in place of the second volume, so that the order of the moves does not matter.
