# H97: a clone was refused for lack of room while a node was down

This was a wrong answer (D10).

## How it showed

A tester of upgrades saw it in one of 22 rolls from 0.1.0. Clones got 507 after finalising, on nodes of 500 MiB that held at most 290.
All five refusals came while one node was stopping or down, and clones succeeded 11 s later.

## Cause

A node that runs charges the clones of one snapshot for their shared image once. For a node that didn't answer, the controller did the sum itself, and charged each clone the whole image.
The original record has no usage in it, so this is the likely cause there, and the certain one in the test.

## Fix

Only the node knows whether it has the image, so one that is down is charged nothing for it. It refuses a clone only if its last report was already past the limit.
If it does lack the image, it counts the fill when it returns, and that waits for room as any copy does.

## Test

`a_node_that_is_down_is_not_charged_again_for_the_image_that_its_clones_share`.

## Cost

A clone that is made beside a down node may be left with a third replica that waits for room. `status` says so.

## What a tester of the fix found

Sixty clones at once beside a down node succeeded, and healed when it returned.
