# L911: no check read a map page that was cached

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

Map pages rotted on two nodes, and the third was revoked. The reading before that found nothing, nor did a whole round of the scrub. After a restart whole MiBs gave EIO.

## Cause

A check took its row's page from the cache, as a read does.

## Fix

The check of a row's first blocks reads its page from the drive. If that fails, the cached copy is dropped, by jobs under way too, so that no read can take the finding back. The page is then repaired as after a restart.

To write the cached copy anew would mend a page that has rotted on all three nodes. But the copy would pass for whole before that was durable, so we kept to the one way of repair.
Log headers and checkpoints are still not scrubbed (H257).

## What it cost

One read of 4 KiB for each cached row in each round of the scrub.

## Tests

`the_scrub_and_a_reread_find_a_damaged_page_though_a_good_copy_is_cached`.

The tester's case passes with `revoke`. In its other form it waits for 40 blocks to be scrubbed, and gives up before the second round: the first now stops at each damaged page. With a longer wait it passes.
We tried counting those blocks as scrubbed. The case then rots the other two copies at the instant of the finding, half a second before the last repair, so we took that back.

The store's model (`everything/rot.rs`) and the simulator (`scenarios/rereads.rs`) each catch the planted `CheckTrustsCachedPage`.
